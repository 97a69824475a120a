# An early start trips on a rack with one connection

**Found by** a rerun of an outside test, whose set-up failed with no fault.

**How it showed.** At a pair's first start, a rack with `one_connection = true` got its first write 0.11 to 0.16 s after the other rack, while the status already said `healthy`.
A pump's start that was saved in that time never reached the rack: the pump tripped, "stopped by the safe state", with an alarm. That was so in 4 runs of 9. Starts sent after the rack's first write ran, in 5 of 5.

**Cause.** A gateway leaves such a rack alone until a holder calls it, so the first step came before the rack was read. The rack was then found all safe, which after the first step looks like a watchdog's work.

**Fix.** A new holder waits for a called gateway's unread racks, as it does at a switch: for 0.95 s on a new line, and otherwise for three cycles. Until then the line is not driven, and so not `healthy`.
A gateway that has such a rack states its account as soon as it takes a fence, since it may have stated nothing yet.

**Test.** `a_new_lines_first_step_has_the_rack_with_one_connection`.
