# Revisions: changing a line while it runs

**The problem.** Every id was a position in the line's file, and two nodes talked only if a digest of the whole
file agreed. So adding one loop meant stopping every node, for 3 to 9 s, and each block lost its memory.

**What was built.** A revision is the line's files, numbered and signed. The copies choose one revision for each
number. Every node takes it up without restarting, and each gateway's blocks change between two scans.
[The protocol](../docs/protocol.md#a-revision) has the steps. This entry has the reasons.

## Ids: three options

1. **Number by position, and translate at each boundary.** Every message and every queue between threads would carry
   its revision, and each receiver would keep a table for each revision that a peer may be on. A copy that skipped the
   revision which removed a point would keep a value that the others had forgotten. Not built.
2. **Send names.** A saved write would grow from about 2 bytes a name to about 15. Not built.
3. **Give each id once.** Each kind of point has its own range, a new name takes the next id, and a removed name
   keeps its id as a hole. The table goes from each revision to the next. This was built.

With the third, the point plane hardly knows that revisions exist: its tables grow, and it drops what names an id that it
does not have yet. A removed point keeps its saved value, so a rollback finds it again. The price is that holes are never
freed. A line can have had 8 million names of each kind, 65,536 actuators and as many alarms.

## Choosing one revision for each number

Two engineers who apply at once must get one winner. A register in which the higher version wins would run both under one
number, with the same new ids for different points. So each number is one instance of single-decree Paxos, like an action's id.

Paxos has two phases, and this has three. The vote decides, but a new holder that merges a majority sees only votes, and
cannot tell whether they won. It could then start a gateway that had lost its disk on the old revision, after that gateway
had obeyed the new. So nobody runs a revision until a majority's disks say that it is chosen. The model check finds that story
when the third phase is left out.

**A first form that was dropped.** The third phase was to be an ordinary saved register, to reuse the write-back. But a copy could
then hold the register without the text, and if the other disks were lost it would wait for ever for a revision that nobody had.
"Chosen" became a vote with a ballot that nothing can outbid, and votes always travel with their texts.

A proposer votes for its own revision only once another copy has. So an apply that never got out of a copy that was being cut
off does not come back to life when that copy returns. One that did get out is finished within a second by whoever voted.

## The switch

A gateway's state is always of the revision that the gateway runs, and its scans name that revision. Each command says which
later revision its holder has ready, and a gateway that has it too changes just after that command. Both ends carry the state
over by one pure function. The first scan afterwards has the state's digest, and a holder that got another fetches the state.

The other way was for the gateway to send scans in both layouts until the first command of the new one. That would lose nothing
on a network whose round trip is longer than a cycle, where the way that was built loses the steps in flight. But it doubles the
scan, needs the devices of both revisions at once, and gives a successor two layouts to understand. Not built.

**What is carried.** Outputs, settings and computed points go by their ids. A block's latches and the times of its trips go by its
name. Its controller's memory goes over only if the loop works on the same things, and otherwise starts again from the output.
A setting that nobody has written keeps its old value in the state, and the file's new value is then offered as an operator's
write would be. So a new gain is taken up without a bump, and a new default of "run" starts no motor, by rules that were there already.

## What a hostile reading found, before it was built

| The first design | What broke it | Now |
|---|---|---|
| A node stores a revision, and then runs it | A holder with a stalled disk held the outputs for ever, beside a healthy majority | It runs it at once. A copy acknowledges nothing more until it is stored |
| A holder that lacks the scan's revision sends holds | Holds are answers, so nobody replaced it | It keeps silent |
| Any copy that has caught up may vote | A provisional copy may have an old disk | Only one that is serving |
| Messages name a revision by its number | Two of one number would mix their ids in silence | They carry its digest, and a node runs only a revision whose ids extend its own |
| A device moves between gateways in one revision | A slow gateway and the new one would both write it | Refused. It takes two, and the second waits for the first to be obeyed |
| A changed default keeps its version | One version had two values | An unwritten value's version has the revision's number |

## What the simulator found afterwards

- **A gateway whose point plane was cut was never driven again,** once every copy had restarted and forgotten its old revision (5 s
  without control in one seed of 6,000). Control had never depended on the point plane before, and I had not noticed that it now did. The holder now
  sends the revision on the lease plane too, when it cannot drive a gateway without it.
- **A gain that changed while its loop's sensor was briefly bad moved the valve by the whole difference,** 12% in the test that now holds it. The bug was older than
  revisions, since an operator's write did the same. No storm had changed a gain often enough to meet a lost device.
- A repeat of a dose was refused as a bad request after a revision took actions from its pump, so its client could not learn how it had ended.
- My reference controller was wrong at first. A state that is carried from 1 to 3 can differ from one carried by way of 2, and both happen.

## The first revision

The line's file is revision 1, and is not signed, so that `baton init`, an edit and a first start work as they did. Its
fingerprint is the line's *origin*, and nodes greet only those with the same origin and timing. Once a node has seen the
line run, it keeps that text in its data directory and no longer reads the file. Without that, an engineer who edited the file
in place and then restarted one node would have cut that node off.

## Timing

Only `hold_ms` and `max_settings_age_ms` change while running. The others are either promises that one node's safety rests on in
another, or are counted into timers at a start. Changing the lease safely would take a joint stage like that for copies, for a figure that a plant sets once.
