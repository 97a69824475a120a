# Whatever goes round the log is an override

**Status: decided and modelled, and not in the product.** Survivors' writes are still [merged](../../crates/log/src/state/merges.rs), and stops still have [pins](a-halt-pins-its-point.md) and [witnesses](a-write-has-witnesses.md). [Where it stands](#where-it-stands) has the rest.

## The problem

A value reaches control by three routes: the log, a survivor's writes, and a stop that cannot be saved. Afterwards, times, witnesses, serials and keys each try to put the three in one order. Six open bugs come from the seams between those:
`a-merged-write-yields-to-an-earlier-halt`, `a-dead-survivors-setpoints-go-back`, `a-restarted-survivors-alarm-shows-late`, `a-survivor-shows-a-beaten-write`, `a-reseed-saves-half-a-batch` and a reseed's stray `unsaved` mark.
Witnesses also make a write that opens something wait for an absent gateway and copy, which an outside check saw on every seed.

## The choice

Do not date what goes round the log. Show it apart, until the log ends it.

1. **An override** has a value, an *id* (an epoch and a count) and a *base* (the furthest entry that its copy or any state had). The highest id counts.
2. **No timer ends it.** One that is no stop ends at a client's entry of its point beyond its base. A stop outlasts such entries.
3. **The holder reports it to the log.** A stop is saved if no client has written since its base, and ends if the saved value stops as much. Any other is *listed*, until a client's next write. The log refuses a write that is no stop if it came before the entry that told of one.
4. **A survivor keeps one table,** with each point's last value, and answers once control has the write and the disk has the table. That goes in as one entry.
5. **A table feeds only a state that was lost.**
6. **A reseed moves nothing.** A value in use that it gives up becomes an override.
7. **An override is never a new order,** and logic never lifts a client's unsaved stop.

The other option was five patches, of about 200 lines, one for each bug but the stray mark. They leave the four kinds of order in place, and the wait for witnesses.

## What a motor changed

The first model of these rules had one point, no motor, and none of control's ordinary replies. [The second](../../checks/modelcheck/src/overrides/mod.rs) has all three, and shares no code with the first. As the rules stood, it needed these five more. Each but the last is a rule that its tests leave out in turn.

| Without it | Steps | The rule |
|---|--:|---|
| A survivor takes a reset and dies, and the state is lost. The motor runs and trips, and control saves that. Then the table lands. No *client* has written the point, so the old reset lifts the new trip | 10 | The log keeps the id of control's last write. A client's override that is no stop loses to a later one |
| With one mark of "ended" for both, control's write ends a listed stop that it never had | 10 | Two marks. Control's writes end no client's stop, whatever their ids |
| A stop is lifted at a survivor, and logic writes the point, so the table has only that. The stop's late report then brings it back | 8 | Control's write names the client's override that it replaces, and ends that |
| Logic starts the motor over a client's stop. Forbidding only starts would not do: a trip could replace the stop, and a start the trip | 2 | Control writes *nothing* over a client's stop that stands |
| A survivor that lags starts afresh and trips. It then takes a start that logic had saved long before | 11 | Control puts back any write from before its trip, even its own |

One rule became simpler. Control's writes under a token were to be overrides, and its trips were to outlast clients' entries and be listed. They can stay the replies that they are today, with the table keeping them through a blackout, since dates already order a trip beside a start. So no trip is ever listed, or needs a second write.

It holds in 3.1 million states with two tokens, 2.8 million with logic and a lost state, and 1.3 million with logic and a reseed. Each has three writes.

**What it excuses.** A stop whose state was lost acts again when its report lands, even after a later start. A client's entry beyond an override's base takes control back to that entry, though it may be the older. Logic may replace a *saved* stop, as today. After a reseed, a trip that is in use may be saved over a later start that control never took.

**Wrong guesses in the model itself.** I first let any write that overlapped a stop lift it, and the log's refusal of an earlier write then seemed needless. The guarantee is that the lift *began* later. And I first gave trips no dates, so a client's stop hid a trip from the earlier start that came next.

## The test where the designs meet

[`stops_through_tokens`](../../checks/sim/tests/simulation/stories/stops_through_tokens.rs) draws outages in the simulator: a holder that is cut from the log, full disks, tokens beside a hidden majority, dead survivors and their late return. It judges only by what clients were told and what the actuators did, so it holds for today's rules and must hold for these.

With writes drawn purely at random it passed on a build whose pins did nothing. Chance seldom gives a missed lift and then its stop, so half of the cuts and tokens now end with that pair. It then fails on that build, and on one that takes every write for a fresh order.
The simulator's audit knew a write only by its call's number, and said that nobody had written the stops. `write_audited` tells it the values.

It has a motor, a hand station, and a batch whose abort doses a quench. I first required the batch's *feed* to open within its start's deadline, and some seeds failed. The test was wrong: a step waits until its record is saved. It now requires that of the batch's beginning, and an order of its own for each opening.
CI runs 24 seeds. Of 400, one shows [an open bug of today's rules](../bugs/a-missed-start-passes-an-unsaved-interlock.md).

## Where it stands

The model and that test are built. Nothing below is in the product. Step 1, and the table of step 5 without its disk, are written and have unit tests, in the commit "Let the log judge overrides", whose changes are kept out of the product until something uses them. In the order in which to build it:

1. **The log's judge** (`log/src/state`). For each register that has had an override: the last entry that told of a stop, the two marks, and what is listed. It need know only who wrote a point *last*, which the model confirms, so plain registers cost nothing. It knows no motors, so a report names the version of a saved value that stops as much. One new operation carries a report or a table. Keep `Merge`, `Adopt`, `Spend` and `Witnessed` only to replay old files.
2. **Ids come from the driver,** for stops and survivors' writes alike. A step's `DriveTime` is already an epoch and a count, and orders a client's write beside control's own. The base is the furthest of the copy's log and every section's position.
3. **A slot** (`control/src/layout.rs`) trades its serial for an id, a base and whether it is a stop. `Settings` then compares those with the log's marks, and `pins.rs` and `spent.rs` go. A motor's marks travel with its stop, and control must still be able to clear them. Two uses of pins need a new home: the date of the last unsaved stop, which voids older forces, and `Section::cutoff`.
4. **One path to the holder** (`line/src/driver/halts.rs`), which already waits for each gateway to commit a stop. Its echo of a stamp stays, since it keeps a held-up stop from undoing a later write.
5. **The table** replaces `log/src/writes/{unsaved,slips,adoption,old_keys}.rs` and most of `points/src/replica/survivor.rs`. Values go by name, so 5,000 points with 1,024 long keys can outgrow an entry: bound clients' settings in bytes too, and let stops and control's writes spill into a second. Keep the probe of the disk before control takes a write. A survivor records its own write, as it does an unsaved stop. `migrate` refuses a survivor's unsaved writes, so old tables need no conversion.
6. **Witnesses go,** with their messages.
7. Reads, the status, an alarm, `baton overrides` with `--keep` and `--drop`, the simulator's judge, the audit, the outside check, the stories and the guides. Then the models `merges`, `adoptions`, `pins` and `witnesses` go.

Steps 3 to 6 cannot land apart. Pins order survivors' stops too, so survivors alone would keep pins and witnesses beside the new ids, and need rules between them.

The unfinished work is commit 0e735be4, which is in the history though none of its changes is. `git cherry-pick 0e735be4` brings it back: the rule for overrides, the log's judge, and the survivor's table without its disk.
