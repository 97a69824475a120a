# A rotation reported new keys, and left the old ones

**Showed.** A rotation of one line was interrupted in its last step. A later one of the whole plant said that every node had a new key. None had.

**Cause.** A rotation that found another under way only finished that, however old, and took every other line for done.

**Fix.** It finishes the old one, since nodes two steps apart cannot talk, and then makes a whole new one.

**Test.** `no_key_outlasts_a_rotation_that_follows_an_interrupted_one`.

**Cost.** After an interruption the command takes up to twice as long, and the edition rises by two. Whoever copies shares by hand must do so within `--patience`.
