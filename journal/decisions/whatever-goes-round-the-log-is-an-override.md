# Whatever goes round the log is an override

**Status: built.** It replaces [merges](a-survivors-writes-are-entries.md), [pins](a-halt-pins-its-point.md) and [witnesses](a-write-has-witnesses.md), whose entries still replay. [What was built](#what-was-built) has the parts, and [what went wrong](#what-went-wrong-in-building-it) the changes to the design.

## The problem

A value reached control by three routes: the log, a survivor's writes, and a stop that cannot be saved. Afterwards, times, witnesses, serials and keys each tried to put the three in one order. Six bugs came from the seams between those:
`a-merged-write-yields-to-an-earlier-halt`, `a-dead-survivors-setpoints-go-back`, `a-restarted-survivors-alarm-shows-late`, `a-survivor-shows-a-beaten-write`, `a-reseed-saves-half-a-batch` and a reseed's stray `unsaved` mark.
Witnesses also made a write that opens something wait for an absent gateway and copy, which an outside check saw on every seed.

## The choice

Do not date what goes round the log. Show it apart, until the log ends it.

1. **An override** has a value, an *id* (an epoch and a count) and a *base* (the furthest entry that its copy or any state had). The highest id counts.
2. **No timer ends it.** One that is no stop ends at a client's entry of its point beyond its base. A stop outlasts such entries.
3. **The holder reports it to the log.** A stop is saved if no client has written since its base, and ends if the saved value stops as much. Any other is *listed*, until a client's next write. The log refuses a write that is no stop if it came before the entry that told of one.
4. **A survivor keeps one table,** with each point's last value, and answers once control has the write and the disk has the table. That goes in as one entry.
5. **A table feeds no state that another holder has driven since:** only a lost one, or one whose gateway was away.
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

One rule became simpler. Control's writes under a token were to be overrides, and its trips were to outlast clients' entries and be listed. They can stay the replies that they were, with the table keeping them through a blackout, since dates already order a trip beside a start. So no trip is ever listed, or needs a second write.

It holds in 3.1 million states with two tokens, 2.8 million with logic and a lost state, and 1.3 million with logic and a reseed. Each has three writes.

**What it excuses.** A stop whose state was lost acts again when its report lands, even after a later start. A client's entry beyond an override's base takes control back to that entry, though it may be the older. Logic may replace a *saved* stop, as before. After a reseed, a trip that is in use may be saved over a later start that control never took.

**Wrong guesses in the model itself.** I first let any write that overlapped a stop lift it, and the log's refusal of an earlier write then seemed needless. The guarantee is that the lift *began* later. And I first gave trips no dates, so a client's stop hid a trip from the earlier start that came next.

## The test where the designs meet

[`stops_through_tokens`](../../checks/sim/tests/simulation/stories/stops_through_tokens.rs) draws outages in the simulator: a holder that is cut from the log, full disks, tokens beside a hidden majority, dead survivors and their late return. It judges only by what clients were told and what the actuators did, so it held for pins and had to hold for overrides.

With writes drawn purely at random it passed on a build whose pins did nothing. Chance seldom gives a missed lift and then its stop, so half of the cuts and tokens now end with that pair. It then fails on that build, and on one that takes every write for a fresh order.
The simulator's audit knew a write only by its call's number, and said that nobody had written the stops. `write_audited` tells it the values.

It has a motor, a hand station, and a batch whose abort doses a quench. I first required the batch's *feed* to open within its start's deadline, and some seeds failed. The test was wrong: a step waits until its record is saved. It now requires that of the batch's beginning, and an order of its own for each opening.
CI runs 24 seeds. Of 400, one showed [a bug of pins](../bugs/a-missed-start-passes-an-unsaved-interlock.md). With overrides it passed at its first run, and then on 600 seeds.

## What was built

| Part | Where | What it does |
|---|---|---|
| The rule | `model/src/overrides.rs` | Says whether an override stands. The log and control both ask it |
| The judge | `log/src/state/overrides` | Saves, lists or ends each reported override |
| The table | `log/src/writes/table.rs` | A survivor's last value of each point, its keys, and what it has inherited |
| One path to the holder | `line/src/driver/direct` | Gives out ids and bases, and answers once the gateways have committed the write |
| A slot | `control/src/layout.rs`, `settings/overrides.rs` | Holds an id, a base and whether it is a stop. `Scan::reply` leaves a stop alone |
| Dates | `control/src/stops.rs` | All that is left of pins: when a point last had an unsaved stop, which voids older orders and forces |

**Ids are a plain count,** and not the step's time as planned. Two things can happen in one microsecond of the simulator's, and a reply must outrank the write that it answers. Control's replies draw from the same count when they are reported.

**A state stores no zeros at its end.** An id and a base are four words, beside a slot's two, and a section has thousands of slots. They lie at the end of the state, so a line that has had no override copies and compares nothing more. A separate sparse map would have needed a second form of patch.

**Control may clear two kinds of stop:** a motor's or a program's mark, and a batch's stop or abort that names a later batch. Each has done its work once it is taken. The reply names the override, and the log ends that.

**A reseed keeps no record.** Nobody could be asked to keep or drop an alarm's state or a mark, and control writes those again by itself.

## What went wrong in building it

The design gave up two things as the price of being simple. Each had been a bug, with stories that then failed. A weaker promise is no fix, so both came back, at a part of their old cost.

| Given up | Stories that failed | First try | What was kept |
|---|--:|---|---|
| A stop acts once for each key | 12 | The copy that passed the stop on remembered its key. But that copy is the one that is cut off from the log, and the repeat goes to another | The *holder's* copy knows the keys, and tells the log. Control's state has none, so a holder that is itself cut off can stop a motor again |
| A saved value that a survivor has only from a gateway outlasts a blackout | 8 | Its base was the survivor's last entry. The model took 11 steps to show that an older entry, arriving first, then takes control back | It is an override in the table that is never reported from there. Its base is the state's position, and it ends if the log turns out to have that value |

More came from the parts meeting.

- **"A table feeds only a lost state" left out a gateway that is away.** Its survivor answers on the disk alone, and the gateway then came back with a living state and never got the write. A state now keeps the epoch of its last step, and takes what the table has from that epoch on.
- **Ids needed a lease.** A survivor that had lost its gateways refused every write. A token's epoch is its own for as long as the token lasts, so that is enough.
- **The base left out a survivor's uncommitted entries,** when it led the log and did not run on them. One that was committed afterwards undid its later write.
- **A write could get a second id,** if its token was renewed or the line revised while it waited for a slow gateway. It would then have lifted a stop that had followed it. This was found by reading. A survivor's write now keeps its first id.
- **The log took a point that was never written for zero.** It knows no initial values, so it ended an override of zero as needless, and a reseed put a loop back in automatic.
- **A survivor answered each write as soon as control had it.** A batch that waited for a slow gateway then got a later version than the write which replaced a part of it, and readers saw half a batch. Six seeds of about 2,200 showed that. Writes are now answered in the order of their ids.
- **A point's reading was frozen while its write was under way,** so that no part of that showed. An uncommitted value then outlived the later entry that replaced it. One seed of 8,000 showed it.

The model got *absences* for the first of these and for inherited values. It holds in 1.5 million states with two writes, two tokens and a lost state, and in 0.6 million with three writes and one token. It needs one more excuse: a stop that control never had acts when its table lands, as one does that was lost with a state.

**Absences do not hold together with a reseed,** in 14 steps. A stop is only in a table. An earlier start is saved after it, and a second token's reseed gives that up and keeps it as an override. The state is lost and the table feeds the stop, and then the report of the kept value lands and outranks it. That starts no motor, since an override is no order, but a valve would open. It is the late report of a reseed again, with two more faults, and [was fixed later](../bugs/a-reseed-outranks-an-unheard-stop.md). I tried to let no kept value outrank a stop. A plain reseed then brings back a stop that the given-up write had rightly lifted, in 12 steps, and the first case fails all the same, in 15.

**It is no smaller.** The design expected to lose over 1,000 lines here. Without tests, `points`, `log` and `control` went from 33,093 lines to 33,337 as it landed. Merges must still be replayed, and keys and inherited values came back. The gain is in the kinds of order, of which one is left, and in the bugs.

**A bare `--drop` lifted an emergency stop that a reseed had kept.** An outside test found it. To the log such a value is no stop, since it was once saved in order, and the list took its kind from there. The list now calls anything a stop that the saved value would lift.

**The same test found four more, all where a survivor lags or a gateway is away.** The model has one gateway, and tells values apart by their writes, so it could show only the last.

| What happened | Cause | Fix |
|---|---|---|
| A survivor's emergency stop got 202, was cleared, and never reached a gateway that was away | The table had only the last value | Each value keeps the last stop that it replaced, and the log takes that as a fleeting halt |
| A survivor's old write opened a valve over a later saved stop, at a blackout or a reseed | A missed entry counted only if its *value* differed, and it often equals the older saved one | A slot keeps the id of its last override. If it has gone back to the log since, that is news whatever the value |
| A lagging gateway's older value beat another's later one | Found values had one id, or the later finder had the higher | Their base is the state's position, and that decides |
| A survivor showed a stop that control lacked | A table fed no state that had been driven since | A stop does, since it outlasts any entry until the log has heard of it |

A table first kept only 1,024 keys, to fit in one entry, which broke the promise of 16,384. It keeps 32,768 again. The newest go with the values, and the rest follow. An older key is saved as a success even if its write gave way.
