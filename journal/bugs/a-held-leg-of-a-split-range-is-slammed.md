# A held leg of a split range is slammed

**Showed.** The safe state held a small valve at 50% and opened the large one. In the first cycle afterwards, with no error, the small one jumped to
100%.

**Cause.** The loop took the output that fitted its legs least badly, and put every leg there.

**Fix.** The state keeps each leg's misfit, which glides away while the loop controls. Tracking and `.MAN` place the legs exactly.

**Test.** `legs_that_no_output_explains_glide_into_place`.

**Cost.** One more word of state for each leg.
