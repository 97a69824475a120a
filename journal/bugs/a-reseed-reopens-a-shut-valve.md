# A reseed reopened a shut valve

**Found by** an outside test of [an earlier fix](a-reseed-saves-half-a-batch.md).

**How it showed.** A write that the survivor had missed shut two valves. The reseed opened the one that followed a calculation to 70 % again. It did so too if that had been shut by a write of its own, and a write of several points had only repeated the zero.

**Cause.** The reseed gave up every value of such a write that was not known to be a halt. Far more values can shut something: the input of a calculation or a program, a setpoint, a manual output, and the zero of a valve whose safe state is open or `hold`.

**Fix.** The burden of proof is turned round. A value is given up only if that is known to open nothing (`Halts::only_closes`): no block uses it but actuators that follow it, and they close, toward any safe position. Every other value is kept, which moves nothing.

Working calculations out was rejected. Their other inputs change, and it does nothing for programs and loops.

**Tests.** `a_reseed_opens_no_valve_that_a_missed_batch_has_shut`, and on real processes `a_reseed_gives_up_a_missed_batch_whole_if_that_only_closes_and_keeps_a_setpoint`. `a_reseed_that_gives_up_a_batch_keeps_its_halts` expected a setpoint to go back. It now asks that of a valve that the batch had opened, and the setpoint is an expected failure.

**Cost.** `a-reseed-saves-half-a-batch` is open again for the values that are kept. `a_reseed_keeps_a_missed_batch_that_feeds_a_calculation_whole_or_not_at_all` is expected to fail.

**Not tried.** An independent reader proposed that the reseed refuse, and name such points, until each is written again at the survivor. No write would then be kept in part, but the runbook of 0.2.0 would stop there.
