# A dead address hid a sound broker

**Showed.** The broker's name had two addresses, and the first machine was off. Nothing was ever published.

**Cause.** The first address used up the whole timeout at every try.

**Fix.** The addresses are tried side by side, each 250 ms after the one before, as RFC 8305 does.

**Test.** `an_address_that_never_answers_does_not_hide_the_next`.

**Cost.** A slow first address can lose to the second.
