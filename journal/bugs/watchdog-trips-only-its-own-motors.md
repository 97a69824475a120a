# The guide says that a watchdog trips more motors than it does

**Showed.** One rack's watchdog tripped, and a pump on another rack ran on. The guide said that the motors behind that gateway trip.

**Cause.** The sentence was wrong. Tripping them all would stop running motors whenever a gateway starts beside one idle rack.

**Fix.** The guide says "motors on that device".

**Test.** `a_device_that_comes_back_as_it_was_left_upsets_nothing` holds the code to it.

**Cost.** None.
