# An old value read `good`

**Showed.** A copy that had missed a saved write gave the older value as `good` for as long as its only peer was catching up. So did a copy that held a saved write as pending, and could not finish it.

**Cause.** Being level with any peer counted, even one with an empty disk. Pending batches were not considered, and a heartbeat was dated by its arrival.

**Fix.** One rule: a written point's age is the time since a majority of caught-up copies had nothing that this one does not show. Each heartbeat and snapshot says for how long its sender has held a batch that may have been saved unknown to it. A writer that is heard settles that doubt, so a slow write makes nothing stale. A heartbeat is dated by its echo of our own clock, and a snapshot by its pull.

**Test.** `stories::quality`.

**Cost.** Two fields on the wire. A written point's `age_ms` is about a tick higher. A copy that hears the others and is not heard now reads `stale`.

**Tried.** The doubt is kept out of the test that lets control go on: that test also puts off write-backs, so a doubt would never have ended.
