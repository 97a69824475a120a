# A stop that is overtaken undoes the start that followed it

**Showed.** In the simulator, a motor was stopped at a copy with a slow link to the holder. Once that was saved, it was started at another copy. The motor
ran on, stopped 0.4 s later, and stayed so, with `.CMD` at 0. A lock-out and its reset did the same.

**Cause.** [The fix for a lost stop](a-late-order-undoes-a-saved-stop.md) brought this. A stop's mark halted the motor unless an order came in the
same step, and this one had come before.

**Fix.** Control keeps the time of the last order that counted. When a halt arrives within that order's deadline, the order is judged again, as if the
two had come together.

**Test.** `a_start_stands_when_the_stop_before_it_reaches_the_holder_last`,
`a_halt_that_arrives_after_the_next_order_is_judged_by_when_each_was_given`.

**Cost.** Two more words of state for each motor. A halt that arrives after that deadline still stops the motor.

## The same order started the motor twice

**Showed.** In seed 1101523899 a stop that was never answered landed after a blackout, when the next start had been running its motor for seconds. The motor stopped for one step, and started again.

**Cause.** The order was judged again as a new start. That was the new holder's first step, in which no start could yet be allowed.

**Fix.** Control remembers whether the present command switched the motor on. If so it has been judged, and a stop that it overtook changes nothing. One that found the motor running is still judged as a start.
Nor does such a stop explain why a motor is found off in the same step. It did at first, so a motor that its device had stopped was started again, where it should have tripped.

**Test.** `an_order_does_not_start_its_motor_again_when_an_older_stop_arrives`, `but_one_that_found_it_running_has_yet_to_pass_its_permissives`, `an_older_stop_does_not_hide_that_a_motor_has_stopped_by_itself`, and that seed.

**Cost.** One more word of state for each motor, so the protocol changes.
