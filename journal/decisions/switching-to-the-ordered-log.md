# Switching to the ordered log

**The choice: switch in one step, behind the interface that `points` already has.** Two orders of writes cannot run side by side, and
`points::Replica` with `exchange.rs` is all that `node`, `line` and the simulator know. So that stays, as a thin shell around
`baton_log::Replica`, and the stories stay the specification. [The log itself](the-ordered-log.md) is built and simulated. Nothing below is.

## What replaces what

| In `points/src` | Becomes |
|---|---|
| `replica/{queries,pending,held,turns,rivals,dated,withdrawal,denials,tickets,quorum,large}.rs` | `submit`, `handle_hang_up` and `Effect::Answer`. A client's date becomes the deadline |
| `replica/{pulls,outlines,state,catch_up,reseeds,adoption}.rs` | Elections and `fetch.rs`. `Standing::Serving` is `Status::is_serving`. `Provisional` is that after `relax(Trust::Provisional)`, until every copy has joined |
| `replica/{preview,look,quorum_read}.rs`; `Request::{Refresh,Look,ListSources}`; `Notice::InTouch`; `node/src/copy/last_look.rs` | `survey`, and `Effect::Level`. One survey every 300 ms gives a written point's age. It also ages while `Status::leader` is none, or `uncommitted` names it |
| `replica/{values,unsynced}.rs`, `registers.rs`, `version.rs` | `State`, and `Effect::Applied` for `Notice::Settings`. After `Effect::Replaced`, tell control of every point. Readers wait until `Status::synced` has reached what they are shown |
| `replica/actions.rs`, `ledger.rs` | `Operation::{Act,Report}`. Keep the checks of `Actions::begin` and of `Heard` before them |
| `replica/{survivor,unsaved,inherited}.rs`, `landmarks.rs` | `write_alone`, `adopt`, `unsaved` and `uncommitted` |
| `store/`, `log.rs`, `record.rs` | `Store`. The old readers move to the migration |
| `replica/{peers,link}.rs`, `retry.rs`, `congestion.rs` | The log's own `LinkTable` (`links`), and one `ReliableTransport` for `Effect::Carry`, keyed by its `Subject` |
| Stays | `stream/`, `publisher.rs`, `replica/{streams,reads,opening,stamps,reports,refills}.rs`, `answer.rs`, and the checks of a write's ranges |

| Elsewhere | Change |
|---|---|
| `node/src/copy/point_thread.rs` | Feed every waiting input, **then** look for clients that have hung up, then poll. That order is what makes an abandoned write lose |
| `node/src/copy/point_log.rs` | Takes `baton_log::Save`. It sends nothing now, so it always wakes the point thread |
| `node/src/copy/service/confirm.rs` | `Operation::Confirm`, and then a read |
| `checks/sim` | `disk.rs` opens the new `Store`. `log/host.rs` is a whole driver in 300 lines, to copy from. The judge's versions come from `Version::of` |
| `model/src/setting.rs` | `Rank` must hold a position, and a reply becomes a `Write` with a condition |

## In this order

1. **Registers.** Give each written point, era and order's time a name, and each actuator that takes actions too. `init` calls `State::first` with the same
   names, and values from a backup, for every copy. A serving copy submits `Declare` for the names that its line has and the state lacks, and maps `PointId` to
   `Register` again after any `Declare` or `Replaced`. A removed point keeps its value unaided. A cell at `Version::INITIAL` has the file's initial value.
2. **Writes, reads and actions,** with `Options::removes_after` at none. Run the stories.
3. **Starts.** Gateways remember `Recovered::extent` in place of a position, and `handle_old_disk` is the verdict. Call `relax` where `catch_up.rs` now decides
   on a bare majority or a reseed, and call it again while that holds: a leader that is heard takes it back. Call `set_holder` from the lease.
4. **Survivors.** Control runs on the state, then `uncommitted` less its orders and doses, then `unsaved`. `Change::is_merge` is no order to start.
5. **The migration.** It reads every copy's old file, and gives all the same `State::first`. `crates/files/tests/releases.rs` must then pass through it.
6. `removes_after` of 30 s, once the lease's ceiling is an entry.

## What the log still lacks

- **For the migration:** `State::first` takes no action ids and no reseed number, and `Store::init` no survivor's writes. `FileDisk` knows only the name `points.log`, which must be left alone. No test pins the bytes of format 7 yet.
- **Ids that only a gateway remembers** (`Entry::used`, after a reseed) have no operation.
- **A survivor with an empty disk** has no registers, so `write_alone` refuses.
- **No limit of belief.** A view or an index from a peer is only bounded by 2^62, where `SanityLimit` now rises with time. `Message` has no target in `checks/fuzz`.
- **No pacing.** Small messages have a window of 16 datagrams for each follower, and ignore `MakeRoom` and `catch_up_rate`. Snapshots went by the unpaced transport, and deep queues were not tried. No lease shared the simulated queue, so **the output gap beside an election is not measured.**
- **A set-aside log is not kept.** Copy the file on `Event::Forked`, before the next save.
- **Wake-ups.** The thread that syncs could send a follower's acknowledgement itself, as it does today. Processor time has not been measured at all.
- Orders that name a position, halts that go ahead, and changes of membership or logic are later work. A `Dose` and `Change::position` carry what they need.
