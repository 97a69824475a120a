# A gateway with an empty disk confirms a sibling's old one

**Showed.** After a token, one gateway of three was restored from an image, one was empty, and the third and the survivor were away. The first obeyed epoch 68,719,476,738, and then 17.

**Cause.** "Most gateways have answered" counted the answer "I have forgotten".

**Fix.** Only siblings that have a fence count, and `baton status` lists the others as lacking.

**Test.** `a_blank_sibling_does_not_confirm_an_old_disk`.

**Cost.** A sound gateway that is slow to restart beside a blank sibling and a dead copy may wait for the arbiter.
