# `baton up` dies of its output, or hangs on it

**Showed.** With standard error on a full disk, the death of one standby made `up` abort and take the plant with it. With a reader that had stalled, it restarted nothing and ignored SIGTERM.

**Cause.** `eprintln!` panics on an error, and `up` printed on the thread that supervises.

**Fix.** No command panics on a remark that it cannot write. `up` hands its lines to two threads (`os/src/output.rs`), and at its exit waits 300 ms at most for each.

**Test.** `up_carries_on_when_its_output_is_on_a_full_disk`, `up_carries_on_and_obeys_sigterm_when_nobody_reads_its_output` and `a_command_that_cannot_say_why_it_fails_still_exits_with_1`.

**Cost.** When 256 lines are waiting, further ones are lost.
