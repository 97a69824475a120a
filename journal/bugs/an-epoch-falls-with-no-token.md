# An epoch falls, with no token ever granted

**Showed.** Two machines of three came through two power cuts. One died, the other was restored from an image, and the third returned. The restored gateway obeyed epoch 16,392, and then 8,201.

**Cause.** A provisional majority started above its ceilings, and both were old.

**Fix.** By default the line [waits for the absent copy](an-old-image-hides-a-saved-write.md). Nothing else can tell that start from a sound one without trusting a clock. The promises now say that `provisional` gives up G1.

**Test.** `an_epoch_does_not_fall_when_a_whole_machine_comes_back_from_an_image`.

**Cost.** That wait.
