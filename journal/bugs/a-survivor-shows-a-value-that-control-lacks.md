# A survivor showed a value that control lacked

**Fixed.** Test: `a_survivor_shows_what_control_uses_…` in `survivors_values`.

**Found by** an outside test.

**How it showed.** A survivor took 10% and was cut off. The gateway restarted, and a majority drove on the saved 80 until it died. With a new token the first copy showed 10, and the valve stayed at 80.

**Cause.** A table feeds no state that another holder has driven since, and rightly. But the point plane took it that control has whatever the table has.

**Fix.** The holder says what each committed state uses in place of such a value, and readers get that as `in_use`. To give the state the old value instead would have undone what the other holder did.

**Why the tests missed it.** The story of that rule looked at the valve, and not at what the survivor showed.

**Cost.** A look at each of the table's points in each cycle, under a token.
