# A plain restore starts a pump

**Found by** an outside test.

**How it showed.** A motor in automatic was switched by a written demand, which a plain restore put back.

**Cause.** [As for the valve](a-plain-restore-opens-a-valve.md): what motors read was not looked at.

**Fix.** The same.

**Test.** `a_plain_restore_brings_back_a_recipe_but_nothing_that_machinery_goes_by`.

**Cost.** None.
