# History is mended point by point

**The problem.** An outside test split the network into {a, the gateway} and {b, c}. Only a saw the pressure peak at 85. After the heal every history answered a flat, stale 10.
Each second had one *grade*, the share of points that were not stale, and the best second replaced the others whole. But when each side hears other gateways, no side has the best second.

**A wrong guess.** We took the grade for the whole cause, merged by point, and passed our own tests. The outside test still failed: a copy that is cut off calls *every* reading stale, so a had recorded a stale 85.
That is right for a client, who may know of a later value. To a history, stale must mean that another copy may know better. The feed now calls a point good while its source is heard, as a survivor already did.

| Option | Why, or why not |
|---|---|
| Let sensors weigh more in the grade | A split with a gateway on each side still loses one of them |
| A grade for each gateway | A new format of files and requests, and histories know nothing of gateways |
| Fetch every second in which any point was stale | One dead sensor would have every history fetch all that the others record, for ever |
| **Merge by point, and ask only for the points that were stale** | Built. It needs no new format, and a history of 0.2.0 can answer |

The grade still ranks the sources of a second, and better seconds are still fetched whole. Each point is then taken from the first source that has a live reading of it.
A history next asks each other one for the points that are still stale, and saves an answer only if it changes something. That file has the grade 0, so it never passes for a recording.

Two things followed:

- Finding the stale points means reading the files. So that a restart does not read a week again, the file `compared-until` notes how far that has come.
- A fetched piece takes the present [spell](history-that-lasts.md#clocks), whose credit would have let a few points displace a whole second. A spell now has credit only from its own beginning.

**Costs,** none of them measured. While any point is stale, each history reads its open journal once a minute for each other history, and an answer borrows its last minute.
After the upgrade, a history reads once every period in which a point was stale, and is not ready until then.
