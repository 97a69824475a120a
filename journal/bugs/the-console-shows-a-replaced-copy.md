# The console showed a copy that had been replaced, and not its replacement

**Found by** a developer, who replaced the dead copy that had served an open page.

**It showed** as a page with no card for the new copy, however long it waited.

**Cause.** The pages drew the copies of the directory. Only the copy that served the page is believed about that, since it says whom the token is signed for.

**Fix.** The pages draw `Line.members`, which comes from the line's own status. Calls still go only to the directory's addresses, and the card of a copy that has none says to run `baton console`.

**Test.** `an_open_page_shows_the_copy_that_has_replaced_the_one_that_served_it`.

**Cost.** None.
