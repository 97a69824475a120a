# A write is dated by its age

[Witnesses](a-write-has-witnesses.md) have replaced this.

**Choice.** A write lifts [a pin](a-halt-pins-its-point.md) if its copy had a later stamp of the gateway. Failing that, the holder asks every copy how old the write is, and counts back from the present scan by the oldest answer. A date that is counted on from an old stamp can now only keep a halt.

## The problem

A copy that did not hear a gateway counted on from its last stamp. That was wrong both ways. If the gateway had been paused with its clock, an earlier write lifted the halt. And the count loses a fifth of the silence, or has no stamp to begin from, so a later write was taken back.
Two stories showed that, and four more failed before the change (`blind_writes.rs`, where two of them are now one).

## The parts, and what each one mends

| Part | Without it |
|---|---|
| The write bears its own copy's stamp, so that copy can tell its age (`points/src/replica/ages.rs`) | Nothing can be counted back. A gateway's pause makes that count early, which keeps the halt |
| The leader can tell it too | A later write is taken back if its copy dies |
| Every copy says for how long it has had the entry, and the oldest answer counts (`line/src/driver/dating.rs`) | One paused copy makes an earlier write look young |
| The write bears the gateway's last stamp, beside that stamp counted on. If even the most that it can have come to is before the halt, nobody is asked (`control/src/dating.rs`) | A majority that is paused whole, which is a common reason for a token, undoes the survivor's halts |
| The pin notes the write as undecided while the holder asks: until all have answered, 0.4 s if some copy is silent, and at most 1 s. The halt stands meanwhile, and other writes go on | Control takes the write back before the answers come |

Nothing is asked unless a write would lift a pin and its dates leave doubt. The standing cost is three dates in place of one, about 22 bytes by arithmetic, for each written point that can halt. No format changed: an old entry's one date is read as a stamp, as it was before.

## Other options

| Option | Why not |
|---|---|
| Also let the count from the last stamp lift, if the holder saw the gateway's clock run | It was written, with a model that passed, and taken out before it was run. It keeps a later write however long that stays hidden. But a gateway that is paused *with* its holder, as on one machine, then lets an earlier write through. It also needed a watch in every copy, and two words in each pin |
| Leave all the log's entries for later while the holder asks, so that the batch stays whole | It was built, and passed every story. But a new holder then computed from an older setpoint than was saved before its election, in 1 storm of 2,000 |
| Go by when the copies applied the entry | A write that failed before the halt can be committed long after it. A story guards that |
| The copy appends a better date when it hears the gateway again | It may never hear it, and the holder cannot know how long to wait |
| Count back on the log's clock | It stands still between leaders, and rests on one node |

## The limits

A is the survivor, and B and C are a hidden majority. The two sides exchange nothing between the cut and its end, so each node sees only its own clock's readings at the cut, at its event and at the end.

| Limit | One run | Its twin, with the same readings |
|---|---|---|
| `a-blind-majoritys-write-yields-to-a-halt` | The write comes 1 s after the halt, and the cut lasts 10 s more | A's side is paused for 2 s first, so the write comes 1 s before the halt. Its clocks then gain those 2 s by drift |
| `a-paused-majoritys-write-passes-for-later` | After 30 s the write comes 1 s after the halt, and the cut ends | B and C gain 3 s by drift, so the write comes 2 s before the halt. Both are then paused for 3 s |

In the first the halt stands. That limit is wider than it was: a short silence *before* the write no longer helps, since it was just that trust which let earlier writes through.

In the second the write wins, so this one does not fail toward stopped. Any rule that lets a blind write lift a halt has such a twin, and the only other choice is that none ever does. It takes clocks that stand still on every living copy that saved the write, which the promises exclude.

Two cases of the first have no strict twin. If the gateway alone is paused after the halt, its holder has seen that, and could add the time. But a late scan looks the same to it for a moment, and time that is added wrongly would lift a halt.
And a follower's age is not trusted alone, though the log's clock might often vouch for it.

## Checks

`checks/modelcheck/src/dating.rs` pauses any of three clocks. Each of its four rules is needed.
