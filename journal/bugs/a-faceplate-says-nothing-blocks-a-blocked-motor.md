# A faceplate said that nothing blocked a blocked motor

**Found by** an outside test.

**It showed** as "Blocked by –", unmarked, for a pump whose permissive read a sensor behind a dead gateway. The receipt of its start named no cause.

**Cause.** The panel judged conditions by the last reading, however old. Control counts a stale reading against the motor.

**Fix.** The panel does so too. Since the holder may hear a gateway that this copy does not, the plate also says that its list rests on a stale point, and the console marks it.

**Test.** `a_faceplate_names_a_permissive_whose_sensor_is_behind_a_dead_gateway`, in Chromium.

**Cost.** One more field in a motor's faceplate.
