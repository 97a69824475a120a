# Survivors on the log

**The choice: a survivor's writes are ordered by its token's number, which the line itself keeps rising.** The counter that requests, tokens and gateways carried is gone.

**The problem.** [No version that is fixed when a write is made](../bugs/a-second-survivor-loses-to-the-first.md) could order two survivors. A merge is judged later, by the log.
After the switch, two dozen stories of survivors and reseeds showed what that rule had left out.

| Question | Choice | Why, and what else was tried |
|---|---|---|
| What if the arbiter numbers its tokens afresh? | A survivor goes above every number that its gateways, its log or its disk know | A lower number counted as judged already, and its writes were dropped unseen. The token's epoch would not do: it can fall when every gateway forgets |
| A survivor meets a saved write that beats its own. When is its own lost? | It waits 300 ms for an earlier survivor's merge, and is then judged. With no leader it is dropped after 3 s | Dropped at once, the first survivor's write won in three stories. Kept for ever, a valve went from the second's value to the saved one, and back when the first returned |
| Does a reseed end older unsaved writes? | Only at a copy that first hears of it when it is done | A rule in the log would have dropped the seed's own too, and after a made-up reseed everybody's |
| Where are the settings that a survivor has only from a gateway's state? | Beside its own writes on its disk, under the token zero, and never merged | It needs no new format |
| A survivor's disk fails a write | It is taken back, and replaces nothing until it is synced | It used to count when the disk recovered. Control's own writes stay |
| Its write is merged, and that entry is not yet on its disk | It still reads as unsaved | It showed the value before, for the length of a sync |
| Ids of doses that a reseed gave up | Each copy reads the gateways' lists, and saves what the log lacks, a page at a time | The gap and its end are in the state, so a copy that was away needs no rule |

**What remains.** If the first survivor returns much later, and had replaced the very write that beat the second's, then its write stands or the saved one does. The second's has lost fairly by then, and its conflict is logged. To let the saved one stand [was a bug](../bugs/a-losing-merge-takes-an-earlier-one-with-it.md), since mended.

## Other things that the log lacked

- **Keys.** The newest 16,384 were kept, which a flood passes in a second. Each is now honoured for 10 s, as a digest of 12 bytes. Above 30,000 keyed writes a second new keys are refused, so that a snapshot can still be carried. A write without a key never is.
- **Belief.** Views, indexes and times pass the same [limit](numbers-that-only-rise.md) as epochs, nine bits up. `log_messages` fuzzes them.
- **Random runs** now take inputs in batches on one seed in four. With `--tokens` they also have survivors, and reseeds or provisional elections.
  Of 3,000, two ended with no leader: a copy that has set a fork aside counts as a bad disk, and beside one more the line waits for a reseed. That is kept, since the fork may have come of an old disk.
