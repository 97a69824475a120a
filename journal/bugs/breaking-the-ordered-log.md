# What a second reader found in the ordered log

A model that had written none of the log read it, placed faults by hand, ran an outside check of the promises on real processes, and compared the API with the last release's.

## Bugs

| What happened | Found by | Cause | Fix | Test |
|---|---|---|---|---|
| **One write of about 100 points made a follower take all of its machine's memory,** 9 to 25 GB within seconds | the outside check's load, before any fault | A request of up to 1,004 bytes went with its proposal. An order's second date had since made proposals 20 bytes longer, so one of 985 or more fitted no datagram, and empty ones were queued for ever. No story or seed had such a size | The bound allows for that, and the compiler checks it | `batch_sizes` |
| **A reseed started three stopped motors** | the outside check | It gave up their stops. The state then took the log's older values afresh, with their dates, and the starts were 4.3 s old: within their deadline | An entry that a state has passed comes again with no date | `reseeded_orders` |
| **A survivor drove a valve by a write that had been refused with 412** | reading | A disk learns of a commit only with its next save, and the survivor took its last entries at face value | It applies them to a copy of the state, by the same function as the line. That replaced three partial imitations of it | `survivors_last_entries` |
| A survivor lacked a trip that it had shown | reading | The same code left out control's replies, and merges | The same | the same |
| **An earlier write opened a valve that an unsaved halt had shut,** or lifted such an interlock. One cut link is enough | reading | Only motors and modes had cutoffs | Such points' writes are dated too, and until the halt is saved it gives way only to a later date. Resisting every write was simpler, but would undo a later saved one | `undone_halts` |
| A write of 100 points or more failed beside one cut link, and a copy did not catch up in 12 s under a storm of batches | the outside check | | See [the log](../decisions/the-ordered-logs-progress.md) | |
| A `good` read lacked a failed write 30 ms before it landed | the outside check | When hung disks returned, the first commit restarted the wait of all later entries | Entries keep their own times, until they are shown | `a_failed_write_keeps_its_point_stale_while_the_entries_before_it_are_committed` |
| A dose was `unknown` if every copy was killed during it | the outside check | A copy vouched for a dose's length by its process's clock | It vouches by its machine's uptime, under that boot's id. After a reboot `unknown` is still the truth. The simulator keeps no such clock, so only real processes test this | `a_dose_during_which_every_copy_is_killed_is_done_by_their_machines_clocks` |
| The largest snapshot could not be carried, so its asker would never catch up | a deleted test | Snapshots gained names and keys, and 250,000 long names alone can pass the limit of 32 MB | The limit is 128 MB | `the_largest_snapshot_that_a_line_can_have_can_be_carried` |
| Of two dated writes of a point that were held up together, the first failed | a deleted test | The second had it dropped, lest it land last | The second waits | `dated_writes` |
| A key whose write a survivor had failed to keep got that 503 for ever | reading | The first answer was kept, whatever it was | The write is taken back, so its key is free | `a_write_that_a_survivor_failed_to_keep_can_be_repeated_under_its_key` |

## What remains

The guides stated two faults of the halt that cannot be saved, and no test showed them. Both err towards stopping. Neither is a limit, since running nodes hold what would tell the histories apart. Both have [since been fixed](../decisions/a-halt-pins-its-point.md).

| Known issue | Story | Cause | Who could tell |
|---|---|---|---|
| `a-repeated-stop-is-carried-out-again` | A keyed stop and then a start are saved while one copy is cut off from the log. The stop is repeated there, with and without a restart | The halt goes to the holder without its key | The holder's own log has the key |
| `an-unsaved-halt-takes-back-a-later-write` | The holder is cut off from the log and sets an interlock. The others then save a write that lifts it. The cut heals 6 s later, or at once with two gateways reading the point | Control drops a date that is over 5 s old. A write is dated on one gateway's clock, so the others see no date. The halt is then saved over the write | The late write still bears its date, and its copy had heard every gateway's clock |

A cut alone did not show the late case: the holder handed the line over 1.5 s after the write, in time for it to count. Cutting the others from each other too changed nothing. The story therefore also cuts them from the gateways.

## A survivor's version

A survivor's first versions sorted above every later write of the same view, and its merge then got another. So its 202 was given none, which broke programs that read them.

| Option | |
|---|---|
| Give a lower bound, and let the merge have its entry's version | A reader never sees the version that the writer was told. A batch whose one point gives way to a missed write also looks torn: the rest sorts *after* the write that beat it |
| Fit a token and a count between two indexes, in 36 characters | 72 bits hold an index for 70 years at 30,000 writes a second, and only 26 more. That would bring back the old limits on tokens and writes |
| **Add a fourth part to the text** | Chosen. It sorts bytewise just after the entry that it follows. No guide had promised a length |

The whole batch follows one position: the later of the survivor's last entry and those of the gateways' states. The states matter, since a second survivor's log may be shorter than the first one's.
The merge keeps that version. It takes its entry's only where that would make a point's versions fall: after a reseed, or over another survivor's write with a higher one.

The API was otherwise intact. Of 1,462 facts taken from the last release (OpenAPI, answers' shapes, metrics and flags, on a whole line, a lone copy and a survivor), the only others missing are in the changelog, or are 503s that now truly say that nothing changed.

## The tests that were changed

The changes to the stories, the simulator's judges and the audit's checks were read against the diff.

- **Restored:** the simulator had stopped judging whether a survivor's batch is whole, and the outside checker had stopped using a survivor's versions. Both were excuses for the missing versions.
- **Ported:** about 100 unit tests went with the old code. Most named its mechanisms, but those of dated writes and of the largest snapshot did not, and each group found a bug.
- **Accepted:** the judge excuses a provisional start on an old disk from when its view opens. That is when the write is given up, and the conditions are as before.
- **Accepted:** `an-unsaved-alarm-is-forgotten` is a limit. Its test shows that both histories leave the same points, and no node remembers more.
- **Accepted:** a file's synced length is noted only four times a second under load. No promise rests on that note, since any minority of disks may be images. It widens `two-bad-disks-can-lose-a-write-unnoticed` by a quarter of a second.
- **Added:** the limit `a-foreign-old-disk-passes-for-ours`, which only the journal had stated.

**The lesson:** random seeds drew neither a batch of the fatal size nor a reseed within 5 s of a start. Five minutes of somebody else's load found both.
