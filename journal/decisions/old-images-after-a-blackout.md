# Old images after a blackout

## The problem

Cut copy C off, and save writes on A and B. Black out the line. Bring back C, the gateways, and B from an old image of its disk. B and C became `provisional`, and showed values older than saved writes.

Every node remembers how far each copy's log has come, and a disk that is behind that is known to be old. But C had heard nothing, A was away, and the gateways kept their knowledge only in memory.
A provisional start already waited for half the gateways to answer. After a blackout they answered that they knew nothing.

## Options

| Option | |
|---|---|
| `restart = "strict"` by default | Closes it, and a line that is a copy short never restarts unaided |
| A write counts as saved only once gateways have synced its positions | Closes it. But every write would wait for a third disk, and dead gateways would stop writes that a majority has acknowledged |
| **Gateways save the positions, and nothing waits for that** | Leaves a window |

An image is found out as soon as the gateways have *any* later position of that disk, so the window is about the age of the image and not of the write. Two rules keep it short.

- **A gateway saves a copy's position at once, and then at most every 250 ms** (`points/src/positions.rs`). A busy line costs each gateway four syncs of one sector a second, on a thread of its own, and an idle one costs none.
  Our first try rested the whole file. The story failed: a write moves two positions, and the first report put off the second, which was the one that mattered.
- **The first write after a pause is reported as soon as it is synced,** along with its acknowledgement. Otherwise an image of *any* age would pass for 200 ms after a lone write on a quiet line.
  With it, the story's blackout can come 5 ms after "saved".

Only synced positions are reported, so a sound disk is never behind them, and a majority with sound disks restarts unaided as before.

## Gateways that have lost their disks

At first these counted toward the half too, although they can tell that they know nothing (11 steps in the model). Now a gateway says in its answer whether it vouches for the copy that asks.

| When does a blank gateway vouch again? | |
|---|---|
| Once the arbiter has admitted it | It then knows the epoch, and still nothing of any log |
| Once it has any position | The old image supplies one itself, in the report that asks |
| Once it has heard any copy that has caught up | That may be the copy that was cut off, whose positions are as old as the image |
| **For each copy, once that copy has reported to this life while caught up** | Its word is then as good as if it had never forgotten |

That is one character for each copy in the file of positions. A gateway that has never been fenced vouches for all, so a new plant starts a copy short.

The price: beside gateways that are mostly blank, a majority with sound disks waits for the missing copies, or for a token. The simulator's recovery check and the audit's G4 no longer owe output there.
Three stories had leaned on a blank gateway to get their copies started, and now have a sound or an old one do that.

## How it is checked

The `rollback` model has the copy's log, its image, and each gateway's memory and disk. Once most gateways have synced a position past the image, no provisional start lacks the write, even if one of three or four loses its disk, or both of two.
No sound disk is ever accused. Each of its five rules is needed.

`stories/old_images.rs` and the `old-image` drill tell the story. The simulator used to excuse every provisional start beside an old disk, and now only one that the gateways' disks did not show. The outside check excuses none, and has an episode for it.
The audit alone cannot know when an image was taken, so it still excuses them; the drill asserts that the copies wait.

## What remains

- **The last moments** (6 steps: image, save, blackout, restore, ask, settle). B's image is taken, a write is saved, and the power fails before a gateway has synced a later position. What is left is then bit for bit what a blackout just *before* the write
  would have left, and in that case a sound majority must restart. So only the second option above can close it. By the figures, the image must be from the last 450 ms and a sync on a busy line (a tick, a scan and the rest), or the write from the last sync on a quiet one.
- **Gateways that cannot know.** Half of them are enough to start on. If that half had not heard B since the image, nothing in reach differs from a sound restart either. The same holds for a gateway that is an old image itself.
