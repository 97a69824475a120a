# An independent reading of the guides

The guides were cut from 66,700 words to 57,600, and got a tour of the code. Their author cannot tell what a newcomer misses, or what a cut has changed.
**This is a model's reading, and no person's.** The reader wrote none of the code or the guides. It played a control engineer, but is not one, and it tried no answer on a plant.

## The tour

The reader followed [the tour](../../TOUR.md) before it had read any other code, and explains it back:

1. Any copy takes the request, and checks its bearer token, its rate and that its client still waits.
2. It turns the tag into a number, checks the role and the span, and attaches the note that will be the audit record.
3. Under the point thread's lock, the `points` machine weeds out repeats and late writes, and makes the rest an operation for the log.
4. The log sends that to its leader until it sees it appended, and the leader drops any that it has had.
5. Once a majority has synced the entry, every copy applies it with one pure function, which also judges its key and conditions.
6. The client hears "saved" only when a majority knows of the commit, so that any later holder will learn of it.
7. Every copy passes the value to its drive thread, where it waits for a scan.
8. The holder, if its lease stands, steps the section from the gateway's last state with that scan and the new setting, and sends the difference as a command.
9. The gateway obeys only if the epoch, the sender, the lease, the signatures and the scan's age are all right by its own clock, and then keeps the new state.
10. It logs the command and hands the outputs to the Modbus thread, which writes each only if the lease will outlast the request.

Every name was where the tour said, and its order was true. The reader got lost in these places, and the tour now covers each:

| Where | What went wrong |
|---|---|
| Stop 1 | `answer` shows no `FreshBody`, which is in a handler that the tour left out. `Service::write` is all about repeats, and never visibly calls `write_now` |
| Stops 1 and 2 | The code calls one write's values a `batch`, and the guides keep that word for ISA-88 |
| Stop 2 | The reader looked for a queue to the point thread. There is a lock, in `save`. Two types are called `Replica`, and *view* was not explained |
| Stop 2 | **Untrue:** `Writes::begin` makes no `Operation`. `start` does |
| Stop 4 | The file has two functions called `answer`, and the rule is in the second |
| Stop 7 | Nothing led from the scan to `drive`, or from there to `take_step`. *Task* and *offer* were not explained |
| Stop 8 | `Gate::admit` shows none of the five questions, which are in `check_lease` and `check_cycle` |
| Stop 9 | **Untrue:** `write_command` neither writes nor checks the lease. `carry_out_command` does |

These functions on the path were hard to read, and were reported to their owners: `guard::admit`, `check_and_save`, `Writes::begin`, `Requests::forward`, `take_step` and `carry_out_command`.
Each has its usual case in a few lines, among several rare ones that have no name.

## Ten questions before running a line

They were chosen after the reader had seen the pages on control and the promises, and answered from `docs/` alone.

| Question | Answered? | What was mended |
|---|---|---|
| What does a hold do to my stirrer? | Yes: it stops, unless its phase has `through_hold`. But only a table of six cases says so | A plain sentence was sent to that guide's owner |
| What do loops and a running dose do in a failover? | For loops, and for a pair's doses. Not for a dose when the holder fails | The first table of the promises says that it goes on |
| Where is the audit trail, how long is it kept, and can it be altered? | Where and how long. That it is unsigned was only in a table on IEC 62443 | The records' page says so |
| What restarts by itself after a power cut? | **Wrongly.** The runbook said that motors are tripped, but one that is found running runs on | The runbook |
| What if a transmitter fails? | Yes | |
| Can I tune, or change logic, while running, and go back? | Yes | |
| How do I bypass an interlock, and who sees it? | Yes | |
| Who may start or hold a batch, or change a formula? | No: the table of roles had no batches | That table, from the code |
| Will it talk to my I/O, and where does my emergency stop go? | No: nothing said that Modbus is the only fieldbus, and no page had the word *emergency* | The list of what a plant must provide |
| What must I back up? | In part. No page said to keep a copy of the directory with the files and keys | The runbook for backups |

Three were answered well, one was hard to find, three were answered in part, two not at all, and one wrongly.

## What the cut had lost

The reader compared the limits, the promises, control and strategies with 4b37983d in full, and the other cut pages by their differences. It checked the earlier text against the code only where the two disagreed in kind.
No row of the limits, no guarantee and no upgrade step was gone. These had changed their meaning:

| Page | It had come to say | It says again |
|---|---|---|
| Control | A stop with no majority is answered "carried out" | Only once the gateway has obeyed. A 503 without those words proves nothing |
| Control | A gap of over `hold_ms` counts as the safe state | Only for a loop and its ramp |
| Strategies | A master in manual holds through an outage of under 2 s | However long, and through tracking or a force |
| Limits | Any image or lent vote can lower the next majority's epoch | Only in three narrow cases |
| Limits | Any image that leaves no sign can lose a write | Only if no running node knows that it is old |
| Promises | A start must not follow a disk's loss "since", with no since what. The log must save after 32 starts of gateways | Since that copy last served. After 32 eras |
| Commands | A host's share has no right to write | It has no such bearer token. Its node's key can write any point |
| Modbus | Only the watchdog helps a gateway that is "cut off" | From the device. One that is cut off from the copies gives the safe state itself |

These were simply gone, and are back:

- **Promises:** with no token, G1 rests on no clock and no gateway's disk. One bearer token cannot use up another's allowance. Baton's own clients always send a deadline. A bypass follows a renumbered interlock. Backups have retained variables.
- **Limits:** a copy that was away accepts a revoked token for a while. A gateway that was never driven obeys no token. A handover waits two leases at most for a gateway. One device cannot take 12,500 points.
- **Conditions:** when a saved start can move nothing, when a loop goes back to its tracked output, what a short bad reading does, when `"wait"` does not wait, and which outputs are read instead of rewritten.
- **Formats:** the values of `.TAKEN`, and the width of a family's numbers.

Details of mechanism, and reasons that the journal has, were left out. A search for sentences that resemble each other found little repetition left to pay with, so the guides grew by about 100 words.
One limit that no guide had ever stated came from [the weakened promises](promises-that-were-weakened.md).

## Files that do two jobs

Of the 25 largest source files, most were judged by the names of their functions alone.

| File | Verdict |
|---|---|
| The HTTP bodies in the crate `api` | One file had eight subjects, where each of its neighbours has one. **Split,** by moving text alone |
| `node/src/copy/report/waits.rs` | One job: it words what a copy waits for. Over a quarter is tests |
| `line/src/gateway/mod.rs` | Scans and commands, and also actions with their ids and verdicts. **Split:** see `actions.rs` |
| `line/src/driver/mod.rs` | Driving, and also bequests of state and the reports to the point plane. **Split:** see `bequeathing.rs` and `reporting.rs` |
| `line/src/driver/task.rs` | Computing a command, and also inheriting a state. **Split:** see `task/inheritance.rs` |
| `points/src/replica/routes.rs` | Routing messages, and also applying the log's effects and the start. **Split:** see `applying.rs` and `rising.rs` |
| `api/src/client/copy.rs` | The list of calls, and also how a request is dated and sent. **Split:** see `copy/sending.rs` |

The last five were split later, also by moving text alone. No import runs upward between the crates.
