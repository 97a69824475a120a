# The kettle goes on past its pH

**Found by** an outside test, on real processes.

**How it showed.** A blackout while caustic ran took the pH to 10.1, for 8.2. After the resume the batch went on, though the guide says that the example's phases ask about an excess.

**Cause.** Only the two charges asked.

**Fix.** `Adjust` asks too, beyond 0.5, and cools meanwhile.

**Test.** `the_kettle_asks_before_it_goes_on_with_a_ph_that_has_passed_its_target`.

**Cost.** None.
