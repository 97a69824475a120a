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
