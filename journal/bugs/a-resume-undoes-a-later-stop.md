# A resume undoes a later stop

**Found by** an outside test.

**How it showed.** A stop of a stirrer was saved 0.1 s after a resume. The stirrer ran on.

**Cause.** A phase forgot all stops when the record of its resume was saved, some cycles after the order.

**Fix.** It forgets them as it takes the order, and only those from before it in the log. Any other stands through `Restarting` and the first scan of `Running`, even if the motor was idle.

**Test.** `a_resume_undoes_only_the_stops_from_before_it`, in `crates/control/tests/line/owners/stops.rs`.

**Cost.** None.
