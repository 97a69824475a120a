# `baton up` hangs while nobody reads its output

**Showed.** With a reader that had stalled, it restarted nothing and ignored SIGTERM.

**Cause.** It printed on the thread that supervises.

**Fix.** It hands its lines to two threads (`os/src/output.rs`), and at its exit waits 300 ms at most for each.

**Test.** `up_carries_on_and_obeys_sigterm_when_nobody_reads_its_output`.

**Cost.** When 256 lines are waiting, further ones are lost.
