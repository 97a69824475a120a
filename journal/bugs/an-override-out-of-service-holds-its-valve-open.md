# An override out of service held its valve open

**Found by** an outside test.

**It showed** as a floor of 59% after a blackout, from a `select_high` override that was in manual at 0%.

**Cause.** Its output was lost with the state, and it adopted the valve's position.

**Fix.** At a start it takes the saved `.MAN`, if that was written with or after its `.MODE`. It also obeys `.MAN` while its owner does not control, so that the saved value is the one that stood.

**Test.** `an_override_is_put_out_of_service_whatever_its_owner_does_and_stays_so_through_a_blackout`, in `crates/control/tests/line`.

**Cost.** None.
