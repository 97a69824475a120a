# A blind loop defeated its guards

**Found by** an outside test.

**It showed** as a valve that stayed open while its flow meter was bad, though its outer loop tracked to 0%, or its pressure override asked it to shut.

**Cause.** A loop that lacks an input held its output, whatever fed it.

**Fix.** The selector goes on limiting the held output, until an operator moves it. Tracking gives only a setpoint, which a blind loop cannot turn into a position, so after 2 s its actuators go to their safe states. To drive it to the end that tracking points at was ruled out: that could open a feed fully with no meter.

**Test.** `an_override_acts_while_its_owner_is_blind_until_an_operator_moves_the_valve` and `tracking_above_a_blind_loop_puts_its_valve_to_rest`, in `crates/control/tests/line`.

**Cost.** A valve that an override has closed stays so until the meter is back. Both need protocol 15.
