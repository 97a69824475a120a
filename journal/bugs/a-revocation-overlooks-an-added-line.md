# An old directory overlooked a line

**Found by** an outside test.

**How it showed.** From a directory that was older than `line add`, a revocation succeeded and left the token good on that line. With distribution it stopped that line's gateway (`a-revocation-stops-an-added-line`). A drain said that its only gateway's machine may go down (`a-drain-overlooks-an-added-line`).

**Cause.** These commands took the plant's lines from their own directory.

**Fix.** Commands of credentials, a drain and a backup of the whole plant ask the copies which lines they have heard of, and fail for an unknown one. One that only a share lists, and that no longer listens, is taken for removed.

**Test.** `a_directory_that_lacks_a_running_line_speaks_for_the_whole_plant_in_nothing`.

**Cost.** Two requests to each copy, and 1.5 s if one is silent. A line that 0.2.0 added, and that no known copy's share lists cannot be found.
