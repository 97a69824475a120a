# More stories pass by luck

**Showed.** With `STORY_DRAWS` at 6, 9, 13 and 16 some story failed, and the quick ones failed with a third of sixty draws.

**Cause.** In four the product was near a limit: [a spell of loss on a successor's first commands](a-spell-of-loss-costs-a-successor-more-than-its-length.md), [snapshots that came twice](a-lagging-copy-gets-a-recipe-from-every-peer.md) (two stories),
and sensors that were current after 13.05 s, where 13 are allowed. There, a round trip of 340 ms took a second to prove to be distance and no queue, and only then did the two seconds of a queue's aftermath begin.

Three stories were wrong. Two read a value in the very instant at which the last copy of a majority had caught up, before its heartbeat could say so, and `stale` was then true.
One took it that a power cut loses every unsynced write, and a disk may keep it.

**Fix.** That second now counts toward the aftermath. The two stories wait a millisecond. In the third, the disk now takes nothing as the power fails.

**Test.** Those stories, with other draws. One of sixteen still failed the recipe's, with 52 kB: a spell of loss held its pieces up for over a second, and the copy then pulled it whole.

**Cost.** A queue that takes over a second to drain from 400 to 250 ms is given one second less afterwards.
