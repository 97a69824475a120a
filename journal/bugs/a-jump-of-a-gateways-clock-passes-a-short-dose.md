# A jump of a gateway's clock passes a short dose

**Found by** an outside test.

**How it showed.** A dose was `done` after 0.8 of its 1.5 s, when its gateway's clock stepped.

**Cause.** A copy vouched for a dose unless its clock had run further than the gateway's. Nothing checked that it had run as far.

**Fix.** It must do both, to within 0.2 s. Otherwise the dose is `unknown`.

**Test.** `a_dose_that_a_jump_of_its_gateways_clock_has_shortened_is_not_done`.

**Cost.** A sound dose is `unknown` if every copy's clock stands still during it.
