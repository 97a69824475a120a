# A test of the console takes an old alarm for its own

**Found by** a full run of the tests on a busy host.

**Showed.** In `one_list_has_the_alarms_of_every_line_and_the_horn_sounds_for_a_line_that_is_not_shown`, the second line's alarm was never acknowledged. It repeated in 4 runs of 18.

**Cause.** The test. It starts a line beside an open page, kills a gateway, and waits for that gateway's alarm. The page still showed one of the same name, from when the line was starting.
That went at the page's next look, and *Acknowledge all* was clicked before the new one came. The first guess, that an acknowledged alarm was raised again, was wrong.

**Fix.** The page is loaded again once the line is whole, and the row must say that the gateway is silent and that this is unacknowledged. It then passed 24 runs of 24.

**Cost.** None. The test asks all that it did.
