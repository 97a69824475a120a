# A dead copy's late message holds up a provisional majority

**Showed.** Seed 918271881. Three copies of five were back, on a line set to `provisional`, and output came after 2.03 s.

**Cause.** A starting copy gives each absent one half a second to answer, and began that wait again whenever it met a life of that copy that was new to it.
The network had held heartbeats of the absent copies for seconds. One came 1.48 s after the start, from a life that had long ended.

**Fix.** Once the starting copy's own silence is over, the half second of a life that has never addressed it counts from when the copies that did answer appeared. A copy that starts along with those is waited for as before, and so is one that is plainly alive.
Nothing is now done that would not have been done if that message had been lost. A reseed waits as it did.

**Test.** `a_dead_copys_straggler_does_not_keep_a_provisional_majority_waiting`. `a_provisional_line_still_waits_for_a_copy_that_starts_along_with_its_majority` guards the other side.

**Cost.** A copy that returns just as the others settle for a bare majority counts one round trip later.

**Tried.** The same rule during the silence too, where waiting costs nothing. That moved the draws of seed 1834, which then took 2.2 s: a copy on a clock 10% slow completes a majority on the congested network.
That was [another bug](an-election-waits-for-a-silence.md).
