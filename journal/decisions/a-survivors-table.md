# A survivor's table

How the log and the points carry [overrides](whatever-goes-round-the-log-is-an-override.md).

## The problem

A survivor kept every write as a merge, with a slip for its key and record, and handed them in over many entries. That took about 1,100 lines, and readers got what control had already given up.

## The choice

A write probes the disk, goes to control, and then goes into a table with each point's last value. The log only keeps that table and hands it in. The points own all the waiting.

| Question | Tried first | Chosen, and why |
|---|---|---|
| The version of a saved value | The entry's, as the design said | The one in its 202, as before. If one point of a batch is beaten, the others would get a later version than the winner, and a client that compares versions sees half a batch |
| Where that version lies | After the survivor's last entry when control answered | After the override's base. A storm saved a write between the two, which then beat a write with a higher version |
| Bytes of a value | Its own id, base and version: about 60 and its name | One heading for each write: 11 and its name. By the first count a recipe of 5,000 points fitted only with names of a few letters. Now they may have 50 |
| Parts of writes | In `unsaved`, as 0.3.0 showed a missed batch | [A field of their own](../bugs/a-survivor-shows-half-a-batch.md). A listed override would have shown half a batch at every copy, for days |
| The key of an unsaved stop | The copy that took it remembers it, and tells the log | The holder does, in the entry that reports the stop. The other copy is the one that is cut off, so a repeat elsewhere came first |
| What a survivor has only from a gateway | Not kept, as the design allowed | Kept on its disk, and never reported. Otherwise a blackout takes a valve back |
| Unsaved writes in a log of format 7 | Refused, like those of format 8 | Converted to a table. They had always opened, and a test of old plants said so |

Control's reply needed an operation of its own, `ReplyOver`, to name the overrides that it replaces: checksums chain the bytes of the old one.

**The size.** The new code is about as long as what it replaces. The judge of merges stays, since old files must replay, and so do the keys of unsaved stops.

## Two older faults, mended on the way

**A refusal without a majority** was not saved with its key. The table now keeps that key at any copy, and hands it in later. A repeat at another copy before then is still taken. To answer 503 instead would close that, but bad input would then get no clear error during an outage.

**A copy that woke** gave a `good` read without a failed write that then landed. It was current as soon as a majority had told it the commits, and counted an unsettled entry's second from when that arrived.
An answer to a survey now names its copy's last entry, if that has waited half a second with no commit. After a silence, a copy stays stale until it has those entries, and dates their doubt from before the silence. `a_copy_that_wakes_gives_no_good_read_without_a_failed_write_that_can_still_land` fails without the rule. At first every answer named it. Those few bytes took the story of an overloaded link from passing to 50 writes saved and 35 in doubt. That story swings as much when it merely begins some milliseconds later (from 127 and 1, to 65 and 32), so its margin is thin, and overload is no steadier for this change.
The woken copy's story has not been told again on real processes.

## When a write is recorded

At first it was recorded as it was sent to control, when it has no version yet. An outside check failed on a record that listed points and had no version, which no earlier release gave.
It is now recorded as control takes it, a cycle later at most. One that control does not confirm is recorded when its client is told so, as values that were only asked for.
A survivor that dies within that cycle leaves no record of the write. Its file of requests has it, and the next holder lists it as an override.
