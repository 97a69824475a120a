# A spare remembers an old rest

**Found by** an outside test, as the one round in four that [another fix](a-switch-drops-a-bridges-correction.md) had not mended.

**Showed.** A rack was silent for 0.8 s, far below its watchdog's time, and the pair switched meanwhile. The new writer stopped a pump that had been running all along.

**Cause.** A gateway reads its outputs when it starts, and a plant is usually at rest then. An idle spare reads them no more, so it went on saying that it had found that rack in its safe state.
A fresh reading ends that, but a lost device gives none, and the safe state is the one thing that control believes of a lost device. Only a spare's first turn was affected, and the simulator's lines start running.

**Fix.** A spare forgets that when it is called. A watchdog that has really tripped still shows when the device is back.

**Test.** `a_spare_that_once_saw_a_motor_at_rest_does_not_stop_it_while_its_device_is_briefly_away`.
