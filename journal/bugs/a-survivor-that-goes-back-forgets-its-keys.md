# A survivor that goes back forgets its keys

**Found by** a developer, by reading.

**It shows** as a keyed write that is made twice. A survivor of this release takes it during an upgrade, and is started as 0.2.0 before a majority has saved it. A repeat then replaces a later value.

**Cause.** Its keys are on its disk [in a form that 0.2.0 ignores](an-unfinished-upgrade-forgets-a-survivors-key.md). That release saves a survivor's writes without them.

**Not fixed.** It is the released program that does the merge.

**Test.** `a_survivor_that_goes_back_to_the_last_release_makes_no_keyed_write_twice`, which runs that program and is expected to fail.
