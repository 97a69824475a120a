# A restarted copy waits for one that is heard, but of no use

**Showed.** Output was up to 3 s late in [four storms of 30,000](five-storms-of-thirty-thousand.md). We expected the tails of the lease plane's elections. All four were in the point plane, where a starting copy decides whom to wait for.

| Seeds | Cause | Fix |
|---|---|---|
| 9000649, 9000863 | The copy lent its vote only if another was absent, or if enough were Serving. A third copy that sent heartbeats, with a hung disk or with no gateway to let its log begin, was neither. A strict line then stood still for as long as that lasted | A copy whose disk looks sound lends its vote after half a lease, whoever it hears. That a stand-in is safe never rested on the third copy's silence |
| 9010821, 9013601 | A deep queue was draining. Each old message of a dead copy counted as a sign of life. Each from a living copy's last life counted as a restart, began the wait anew, and sent our answers to that life | Once a copy has addressed our present life, what is addressed to an earlier one says nothing of whether it lives, or of which life. The log still reads it, and has its own rule |

Real nodes meet the second only until they have greeted each other, since a session ends with either life. The simulator has no sessions, and we left it the harsher of the two.

**Test.** The four stories of `held_up_starts.rs`. Each was dark for 3 s or more.

**Cost.** None that we measured.
