# One copy's clock has a sound dose called late

**Showed.** In the simulator one copy's clock jumped forward during a dose. The valve was open for just its time, and the answer was `cut`, as `late`.

**Cause.** Any one clock was taken as proof that the gateway's had stood still.

**Fix.** `late` takes most of the copies that were heard, and at least two. With fewer the answer is `cut` with a new reason, `clocks_disagree`, once the others have had 0.4 s to answer.
It cannot be `done`: the gateway sees the same when it was frozen together with the other copies, as on one host, and that dose has overrun.

**Test.** `one_copy_whose_clock_jumps_does_not_have_a_sound_dose_called_late`. `one_copys_clock_shows_the_freeze_even_at_the_very_end_of_the_dose` now expects the new reason where two copies of three were frozen.

**Cost.** A new value of `why`, in format 5 and protocol 8. Such a dose is still not `done`, so somebody must check the process.
