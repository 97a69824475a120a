# A returning majority lifted a survivor's lock-out

**Fixed.** Test: `what_a_survivor_with_an_empty_disk_has_changed_…` in `control`'s `retained`.

**Found by** an outside test.

**How it showed.** A survivor with an empty disk locked a valve out, by a retained `INT`. The majority returned, the variable went back to 0, and the valve opened.

**Cause.** Of what such a survivor had changed only flags were kept, lest a count from nothing replace a saved total.

**Fix.** All that it has changed stands, but for a count or a time whose saved value is not the initial one. A count is a variable that is assigned from itself, which the compiler now notes. To keep everything, as first proposed, would have turned a total of 10,000 into 3.

**Why the tests missed it.** The test had only a `BOOL`.

**Cost.** Such a total lacks what the survivor counted, as before. A count that is kept by other means, such as a `VAR_IN_OUT`, takes the survivor's value.
