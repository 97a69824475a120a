# A browser test outran its own search

**Found by** a run of the tests on a busy machine.

**It showed** as the story `redrawn` failing at once, on eight rows where it wanted one.

**Cause.** Playwright waits for a text, but not for a locator to match only one element. The page had yet to draw the search's result.

**Fix.** Where rows are picked by their text, the story expects a list, for which Playwright does wait. Two stories also took the name of a copy from a label that may read "no live values" for a moment, and now wait for a name.

**Test.** The stories themselves.
