# A recipe never tries the sound network

**Found by** an outside test.

**How it showed.** With long packets lost on network 1, every `baton set` of 299 points failed.

**Cause.** A short probe chooses the route, and a timeout does not change it.

**Fix.** None yet, and none was tried.

**Test.** `a_recipe_never_tries_the_sound_network`, which is expected to fail.

**Cost.** None.
