# Records are made where things happen

## The problem

Every record used to go through the log. But alarms change, stops act and handovers are ordered while the log can save nothing, so each had a queue in which it waited for a majority:

| What waited | Where | Bound |
|---|---|---|
| Changes of alarms | a backlog in `model`, a scribe in `points`, a memo in the log's file, and then a ring of 2,000 written points | 5,000 |
| Unsaved stops and orders | an outbox in memory | 2,048 |
| A force's end | worked out afterwards from the gateways' memories | none |

Seven known issues came from those queues. They overflowed, died with their copy, were dated when they landed, or were reworded by a revision. The backlog alone needed a two-of-three vote
between numbers, times and saved states to guess whether an entry was news. Outside tests added five more wrong answers that needed no fault. One was a trip dated 1.2 s late, after the alarm that it had caused,
because the log's leader noticed it at its second look.

## The decision

The copy that sees a thing makes its final record, syncs it in its own archive, and sends it to the others. The archives already fetched from each other whatever they lacked, so this needed no new protocol for repair.
The journal is a view of those records, in memory (`node/src/copy/records/journal.rs`). It does no I/O, and is the same in whatever order its records come.

Only one question is left. Is the state that a new holder finds a change? It is if it differs from that alarm's last record, and it is then marked `found so`.
A wrong guess costs one true record too many, where the old rule could lose or misdate one.

## Options

| Question | Tried or weighed | Chosen, and why |
|---|---|---|
| How the others get a record | Tell them to fetch it | Send the record itself, from the point thread. A fetch is served from the disk, so a holder whose disk hangs would have blanked every journal. A full disk also lends what it cannot write |
| A lost datagram | Acknowledge each parcel | The exchange asks every second, where it asked every four. Acknowledgements would be the outbox again. The same constant caps the back-off, which once kept a line `degraded` for 3 s |
| Lending unsynced records | Always | Only after a failed write. Otherwise a peer would list ids that we are about to apply, and a busy line would flicker to "fetching" |
| An entry's number | Drop it; number by copy | One more than the highest known. It rises by one on a line that has a majority, as clients expect |
| No record of an alarm that is found abnormal | Trust its saved state | Record it as found. The saved state can be newer than a lost record |
| A trip | Let the leader backdate its line | The holder records it like an alarm, so one that is reset within 2 s is no longer missed. The ledger's line stays for the acknowledgement, marked to make no record |
| A handover's key | Name the epoch that it replaces; save the key in the log first | The record holds the key, and is made before the order is passed on. Clients that send keys keep working, and no handover waits for a disk. A failed order now uses up its key |
| A slow clock | List by arrival | Copies tell each other the time twice a second, and one that most others contradict by over 2 s dates by the middle one. Smaller differences stand, so that sound clocks never jitter |
| A heartbeat on an operator's token | A pace for each point | A second pace for the token, for writes that change a seldom-changed point. By points alone, a load that writes 2,000 of them would fill the archive |
| The old ring | Convert it in `migrate` | A copy reads it from its dormant registers at each start. `migrate` does not know where the archive is, and the ring has values that the old records lack |
| Full archives | Refuse writes | Record the gap. Nobody could open a quench otherwise |

## A wrong guess

We took the scribe for a mere queue. It also took back a saved acknowledgement whose alarm had been raised again unsaved, after a blackout, and a story failed without it.
A raising's record now names the last saved entry, and the log's leader takes back any acknowledgement from before that (`points/src/replica/raisings.rs`). That works from any copy's records, where the scribe needed the old holder's disk.

## What each part gains by itself

- Without the ring, a line with alarms has 2,000 fewer points, and a change of an alarm costs no entry in the log beyond its own state.
- Without the outbox, a handover no longer waits up to a second for its record.
- Recording a stop as it is sent ends the need to know whether it acted, and so the guard for clients that hang up.

## What it costs

- A change of an alarm is on one disk at once, and on the others within a second. It used to be on a majority within milliseconds. If the holder's disk is lost in that second together with every copy's power, the change is only `found so`. [Each copy now syncs it at once](no-record-is-lost-in-silence.md).
- An unsaved stop whose write is saved later has two records. Both are true.
- Changes of system alarms other than trips still wait for the log, since their lines also hold who has acknowledged them.
