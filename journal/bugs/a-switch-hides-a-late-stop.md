# A switch hides a late stop

**Found by** the simulator, in seed 20002319. An outside test had seen the like once, when a rack reset and its writer died within 20 ms of a start.

**How it showed.** A writer started a motor in its last command. An older write of its own then landed and stopped it, and the new writer ran it again with no new order.

**Cause.** The spare's scan was from before the start, so it had the motor as off, and the holder rightly put that down to the command before. But the new writer had then never seen it run.
When it next read off, that looked like a start that had yet to be written.

**Fix.** Once a start is known to have been written, the holder takes no scan that has that motor off and may be from before the start showed. The next scan either has it running, or is late enough to be believed.

**What was not built.** Believing the first scan would stop a motor that is only slow to show its start, which was [an earlier bug](a-slow-rack-stops-a-pump-just-started.md).

**Test.** `a_motor_that_a_late_write_stops_just_after_a_switch_stays_stopped`, and `a_motor_that_reads_as_off_is_read_again_until_its_start_must_have_shown`.

**Cost.** A switch just after a start waits until that shows: a cycle or two, or up to 1.2 s at a device that may be slow.
A start whose writer dies before it has confirmed it looks like one that never arrived, and is written again.
