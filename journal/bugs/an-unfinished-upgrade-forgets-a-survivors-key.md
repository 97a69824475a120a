# An unfinished upgrade forgets a survivor's key

**Found by** an outside test. It is still open, and 0.2.0 has it too.

**How it shows.** Before `baton upgrade finish`, a survivor's write is saved without its key. A repeat at another copy makes it again.

**Cause.** The merge of protocol 14 has no place for a key.

**Why it is open.** An empty request could enter the key. A repeat would then get a version that its points never had, and be called saved though it had given way. That is a wrong answer in place of a second write, so it was not built.

**Test.** `a_survivors_keyed_write_is_made_once_before_an_upgrade_is_finished`.
