# A silent rack trips a start

**Found by** a test's set-up, which failed now and then. It is fixed, in `line/src/driver/pair/outputs.rs` and `control/src/motor.rs`.

**Showed.** A pump was started while its rack, behind a pair and with `one_connection = true`, was silent for under a second. On real processes, 2 starts of 30 ended in a trip, and 11 were taken back with no alarm. The simulator tripped 12 of 160.

**Cause.** A spare cannot test such a rack, so a silence brings a switch, and the new writer begins without it. There were four faults:

1. The holder explained a read-back only while its gateway was called. A writer's first reading of a rack that is all safe passed for a watchdog's work, though the last writer had left it so.
2. A start that was computed before anybody knew of the silence counted as written, since a writer's progress leaves out what it cannot reach. The motor was then "found stopped".
3. A switch ended the wait of a start, as a gateway's restart does. Loops already knew better.
4. A rack that was silent at control's very first step tripped a start that was given afterwards, with or without a pair.

**Fix.** The holder remembers which outputs a new writer has yet to see, and explains a stop in its first reading of them as it would a called gateway's. A motor that reads as off is also explained if every writer since its start says that the device has taken none.
A switch voids no order. And the first reading of a device stops no start that has been waiting for it. All 30 starts then ran, once each.

**The first fix started a motor twice.** A writer died as its rack took a start, and the rack stopped the motor. The new writer's commands counted as written, which ended the doubt, and the command before the start then explained the reading.
A test on real processes showed that under load. A motor that is to run and reads as off is now explained by the writers' denials, and by nothing else.

A gateway could have compared what it finds with its own last command. But it knows nothing of its partner's writes, nor of how long the watchdogs have gone unfed.

**Tests.** `a_start_while_a_device_with_one_connection_is_briefly_silent_is_made_once_it_is_back`, the two stories after it, in which the device stops the motor meanwhile, and `a_start_outlasts_the_first_reading_of_a_device_that_was_silent_as_control_began`.
