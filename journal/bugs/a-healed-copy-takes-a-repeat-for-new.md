# A copy that has just been healed takes an order's repeat for new

**Showed.** `a_copy_that_lacks_an_orders_key_does_not_take_its_repeat_for_new` failed in 5 runs of 24 on a loaded machine. A copy had missed a keyed switch and the switch back. Asked to repeat the first as soon as its network returned, it switched the pair again.

**Cause.** Since orders left the log, their keys are in the records. The copy asked the archives of the copies that it heard, waited four retries at most, and then took silence for a no. Just after a cut it may also count nobody as heard, and is then level with all of them at once.

**Options.**

| | Why not |
|---|---|
| Wait until the archives of a majority have answered | An archive whose disk is full or hangs asks and answers nothing. That is just when a handover is wanted |
| Put the key back into the log | The same |
| **Ask the other copies' memory, and count a majority** | Chosen |

**Fix.** One question, which carries what the asker has under the key and is answered with what the other has (`records/keys.rs`). It is asked before a key counts as new, and again before the order is passed on, so the two majorities meet.
That closes a second hole: the record used to be sent once, with no receipt, so one lost datagram and a dead copy freed the key. A copy that has yet to fetch any other's records is not counted.

**Cost.** Two round trips for a keyed handover or switch, in place of one through the archives' threads.
