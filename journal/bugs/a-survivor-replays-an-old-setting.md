# A survivor replayed an old setting

**Fixed.** Test: `a_survivor_that_catches_up_replays_no_value_…` in `survivors_values`.

**Found by** an outside test.

**How it showed.** A majority that could not reach the gateways saved 90%, and later 20%. When the network healed, the survivor took the valve from 20 to 90, and back.

**Cause.** A survivor runs on its uncommitted entries, since nobody can tell it whether they were saved. Missed entries come in stretches, and each is uncommitted until the last has come.

**Fix.** It takes up no new uncommitted entries while a copy in reach has committed more than it holds. If the others fall silent again, it takes what has come, which is the best that is known.

**A wrong guess.** The finder and I both blamed the committed entries, and I first had the driving side hold those back. The story failed all the same, since a copy commits only up to a mark that it holds.

**Why the tests missed it.** In the simulator a catch-up comes in one instant, unless it fills more than a window of 32 datagrams. The first three tries at a story showed nothing for that reason.

**Cost.** A stop among the missed entries waits for the rest of them.
