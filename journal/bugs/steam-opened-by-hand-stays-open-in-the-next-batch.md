# Steam that was opened by hand stayed open in the next batch

**Found by** an outside test.

**Showed.** A loop was left in manual at 80%. The next batch asked only for a setpoint, and the steam stayed.

**Cause.** A start put back only the points that phases assign to, and took no loop out of manual.

**Fix.** The mode of each owned loop is a request, whether or not a phase assigns to it. It goes to the file's, from the safe output.

**Test.** `a_start_ends_the_steam_that_a_person_has_left_open`.

**Cost.** A manual mode that was set before the start is lost.

**What failed.** The loop first went on from 80%, in automatic: its controller had run earlier in the scan that rested its output. It now forgets that.
