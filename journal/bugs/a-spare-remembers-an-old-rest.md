# A spare remembers an old rest

**Found by** an outside test, as the one round in four that [another fix](a-switch-drops-a-bridges-correction.md) had not mended.

**Showed.** A rack was silent for 0.8 s, far below its watchdog's time, and the pair switched meanwhile. The new writer stopped a pump that had been running all along.

**Cause.** A gateway reads its outputs when it starts, and a plant is usually at rest then. An idle spare reads them no more, so it went on saying that it had found that rack in its safe state.
A fresh reading ends that, but a lost device gives none, and the safe state is the one thing that control believes of a lost device. Only a spare's first turn was affected, and the simulator's lines start running.

**Fix.** A spare forgets that when it is called. A watchdog that has really tripped still shows when the device is back.

**The first fix forgot too much.** A gateway that loses a device notes that control must be told where it stands, unless the safe state already says so. A spare that lost one *before* it forgot had neither.
In seed 2096 it had seen a real trip, was idle for 0.1 ms, and became the writer. When the device was back the valve leapt from 0 to 6.3%. To forget the safe state of a lost device now makes that note.

**Tests.** `a_spare_that_once_saw_a_motor_at_rest_does_not_stop_it_while_its_device_is_briefly_away`, and `pairs_go_on_from_where_a_watchdog_left_a_valve_just_before_a_switch`.
