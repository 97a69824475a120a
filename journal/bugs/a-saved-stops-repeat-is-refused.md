# A saved stop's repeat was refused

**Fixed.** Test: `the_repeat_of_a_stop_that_control_has_saved_…` in `stops_on_two_roads`.

**Found by** an outside test.

**How it showed.** Control saved a keyed stop that its copy could not. Its repeat got 200 while the pump ran again, and 409 once that had been stopped again.

**Cause.** The log refuses such a repeat, and the copy turns that into the first answer. It did so only while the point's value differed from the stop's.

**Fix.** It does so whenever the log has refused the key for that reason.

**Why the tests missed it.** The story repeated it after a second stop only once the pump ran again.

**Cost.** None.
