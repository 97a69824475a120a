# A batch runs on without its motor

It is still open.

**Showed.** A step started a motor and completed, which left that to the batch. Under the next step an interlock tripped it, and ten seconds later the batch was still `Running`.
A revision that took the motor from the phase stopped it too. The rollback did not start it, and neither held the batch.

**Cause.** A trip suspends only a phase that it touches, and this motor has none at work. A revision stops what loses its last owner, and [a complete step gives no order again](../decisions/only-work-moves-equipment.md#what-remains).

**Tests.** `a_batch_is_held_when_the_motor_that_a_complete_step_left_it_trips` and `a_batch_does_not_run_without_its_motor_after_a_rollback`.
