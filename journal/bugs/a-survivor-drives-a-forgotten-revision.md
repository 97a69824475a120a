# A survivor drives a revision that has been replaced

**Found by** a second reading of revisions. It was called a limit until a review of the design.

**How it showed.** A copy missed a revision, and the gateways lost their disks. Under a token it drove by the old logic and wiring.

**Cause.** No node in reach knew better, and the arbiter compared only the line's nodes with its `revision` file.

**Fix.** A request names the survivor's revision. `baton apply` leaves each revision beside the arbiter's key too, if that is in the plant. The arbiter refuses an older survivor, unless it is given `--accept-old-revision`.
An arbiter that is kept elsewhere knows only the revisions that were copied to it, and a petition that is taken straight from the API names none.

**Test.** `a_survivor_drives_an_old_revision_only_on_the_operators_word`.

**Cost.** Such a grant takes a restart on the present share, or the flag.
