# Records are made once, and fetched

**The choice: each copy renders a record as it applies the entry, from what that entry says. What a copy has missed, it fetches from the others' archives.** This replaces half of [records from the log](records-from-the-log.md).

**The problem.** Outside tests lost or changed records in nine ways, most with no fault. They had three causes.

1. The archive copied the log's ledgers once a second. Those hold 48 KiB, or 500 alarms, and a burst overran them.
2. Each reading rendered the ledgers anew, by the present catalog, and preferred that to the archive.
3. An archive had only what its own copy had seen. It knew how far it had come by reading back 5,000 lines, and dropped its errors.

## Nothing is missed

Applying an entry now hands on the lines that it added, and the journal's slots that it filled. The ledgers keep their size, but only order records and bridge the next sync.

| Option | Why not |
|---|---|
| Larger ledgers, or a faster poll | Some burst is always larger, and every snapshot carries them |
| Drop no line until it is archived | Each copy's state must be the same, so that takes an entry from every copy, and a hung disk would then refuse stops |
| Read the journal's ring after each entry | The state may be many entries further on by then. And control's reply skips a value that its slot already has, so the entry now names those too |

The holder also lost alarms by itself: it reused a slot whose entry was not yet saved. It now waits for the slot.

**What is left.** A burst is synced as soon as it is 16 KiB of text. If every copy dies during that one sync, and the burst has overrun the ledger meanwhile, those records are lost.

## Nothing changes

Rendering at once is not enough. A follower may apply an entry before it has taken up the revision, and a new copy sees old lines under a new one. So the copy that takes a write adds a *gloss* to its note:
first values, the names of choices, and which points it added itself. Names come from the log, which never forgets a register. A write of a plain point that has been written before grows by 2 bytes.

An alarm's text is not in its entry. A copy that finds one only in a snapshot therefore asks the others first, and renders it only if none has it.

## Nothing is lost with a copy

| Option | Why not |
|---|---|
| Compare the highest number of each series | Holes are in the middle, and a reseed gives numbers again |
| Compare digests of ranges of time | Copies drop their oldest files at different moments, so some range differs for ever |
| Ship each other's files whole | Built once before, and it cost 5 ms/s, since each record crossed the network again |
| Fetch over HTTP, as history does | A copy holds no token |

Each copy reads through the others' *ids*, in the order of their files, from a bookmark, and asks for those that it lacks. No clock takes part. That is one small question to each every 4 s, and 11 bytes for each record after a restart.

Two full archives would fetch back for ever what each has just dropped. So a full one wants nothing older than the median of its older file. We first took the oldest record, but one from 1970 would undo that.

## What it costs

By arithmetic, the index takes 20 bytes for each record: 3 MB at a copy whose archive is full, and nothing on a new line. A start reads the whole archive, on a thread of its own. A restarted copy is not `healthy` until it has compared its ids.
The gloss and the exchange begin with protocol 15. The files are as they were, but for [a checksum](../bugs/one-flipped-bit-spreads-a-false-record.md). We have not measured what the gloss adds to a write.
