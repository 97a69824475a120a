# A revision put the default in place of a typed amount

**Found by** an outside test.

**How it showed.** An operator typed 2 s of feed. A revision added a parameter before it, and the batch fed for 10 s.

**Cause.** The page matched keys only by their places, so every later box was made anew.

**Fix.** An element follows its key, in every list of the console. Those that go are removed first, since moving a box would take its focus.

**Test.** `a_typed_amount_stays_while_a_parameter_before_it_comes_and_goes`.

**Cost.** None.
