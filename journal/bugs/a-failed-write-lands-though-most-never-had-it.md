# A failed write lands though most copies never had it

**Showed.** On a line of four or five, B stores a write at C alone, tells its client that it failed, and dies. Seconds or hours later C meets all the others, and the valve moves.

**Cause.** C assumed that the write was saved, though the copies in its reach could have shown that it was not.

**Fix.** C asks them, before it writes back an overdue batch whose writer is silent (`replica/denials.rs`). If enough Serving copies to meet every majority deny having acknowledged it, C lets go.

B may only be paused, with C's acknowledgement in hand. [A seal](../decisions/a-write-that-failed.md#options) would have the deniers refuse the write for good, through restarts and lost disks. None is needed: a denier that acknowledges it after all
first raises the count by which it tells of restarts, so B begins a new round, and must ask C again. Nothing goes to disk, and nobody is told that the write has failed. The `denial` model holds with four and five copies, and needs each of its four rules.

**Test.** The stories in `denials.rs`, of which the first two failed before. The third has a writer that was only paused, and fails if a denial ends no round. In the fourth the write was saved. The fifth failed with what was tried first.

**Cost.** Two new messages. If a denier does acknowledge the write later, the writes that are in flight gather their acknowledgements again, once.

**Tried.** At first every denial ended the rounds. But a helper that hears everybody, and is heard by one copy only, asks at every tick for as long as that lasts. With a round trip of 120 ms, the three other copies then saved no write at all.

**What remains.** C waits about a third of a second from when it has a majority. If too few have denied the write by then, those that are silent may be the rest of a majority that saved it, and [no design can tell](what-no-design-can-save.md).
