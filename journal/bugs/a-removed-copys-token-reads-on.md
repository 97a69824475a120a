# A removed copy's token read on

**Found by** an outside test.

**Showed.** The token of a removed copy's history still read points, and `baton token revoke` did not know it.

**Cause.** It was dropped from the files, and nothing gave that list to the copies.

**Fix.** Each step of a change of nodes ends by giving the list to the copies that lack it. So does the start of every command on tokens.

**Test.** `a_copy_that_leaves_takes_its_adapters_token_with_it`.

**Cost.** None.
