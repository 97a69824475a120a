# A batch runs on without its motor

**Showed.** A step started a motor and completed, which left that to the batch. Under the next step an interlock tripped it, and ten seconds later the batch was still `Running`.
A revision that took the motor from the phase stopped it too. The rollback did not start it, and neither held the batch.

**Cause.** A trip suspends only a phase that it touches, and this motor has none at work. A revision stops what loses its last owner, and [a complete step gives no order again](../decisions/only-work-moves-equipment.md#what-remains).

**Fix.** The batch notes the command that each motor should have: the last that a step or a person gave. It holds when one that no step owns has lost that, and the resume gives it again.
It has that word for every motor behind its gateway, since a revision takes away the words of whatever it takes from the batch. A count of the batch's equipment holds it when a revision takes a loop or a valve, but could not say which motor to start after the rollback.

**Tests.** `a_batch_is_held_when_the_motor_that_a_complete_step_left_it_trips` and `a_batch_does_not_run_without_its_motor_after_a_rollback`.
