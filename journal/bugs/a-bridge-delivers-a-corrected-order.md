# A bridge delivers a corrected order

**Found by** an outside test.

**How it showed.** A bridge failed as a valve at 60% was told to go to 5%. The operator's 65% was saved meanwhile, and the valve ended at 5%.

**Cause.** A loop whose device was lost dropped any move for more than its last output, though that had never arrived.

**Fix.** It [takes every move](../decisions/a-saved-move-is-the-last-word.md#a-lost-device-takes-the-last-move), and the gateway gives up what is too late.

**Test.** `crates/baton/tests/commands/devices/last_word.rs`.

**Cost.** A valve may open up to `action_deadline_ms` after it was asked to, as its device comes back.
