# The file defines a stop

**Problem.** A stop must get through with no majority, and beside other points. For a value that sets an interlock, Baton worked out whether it was one from the value, the value before it and every condition that read the point. Three known issues were cases in which that has no answer:

- [Two limits](../bugs/a-far-limit-refuses-an-interlock.md): one value sets one interlock and clears another.
- [An expression](../bugs/an-expressions-interlock-waits-for-a-majority.md): whether it trips depends on a reading that a cut-off copy lacks.
- [A pulse in an expression](../bugs/a-snapshot-hides-a-pulse-in-an-expression.md): the log kept the last eight values of each operand, and a ninth hid the one that tripped.

All three were silent. The engineer believed that there was an emergency stop, and learned otherwise in an outage.

| Option | Outcome |
|---|---|
| Work an expression of one point out for the written value | Built, and undone: [it broke two stops that had worked](../bugs/an-expression-unmakes-a-halt.md) |
| Let the holder judge each write in its step | Not built. Every write of every operand would have to go round the log, in case it stops |
| A longer list of past values | Any list has an end, and readings are not in the log |
| Warn, and run the file | Nobody reads a warning twice, and the stop still fails |
| **Refuse the file unless the value alone decides** | Chosen |

**Decision.** A point of `points` that an interlock reads is a stop. All its interlocks have one comparison, or `baton check` refuses the file and names the edit. `stops = false` declares an ordinary setting. `model/src/stops.rs` has the type, and `config/stops.rs` the rule.

- A stop is carried out without the rest of its write, as `.CMD = 0` is. It used to go only if every value of the write was a halt.
- If some other reader may open something at a stopping value, the stop keeps to its write, and `check` warns. Half a write could otherwise open a dump valve without the setting that was to go with it.
- Of a stop, the log remembers only stopping values. A value that merely raised an alarm could otherwise push the stop out, which forty writes showed.

The log's list of a point's last eight halting values was to go too. It has stayed: no stop depends on its length now, but a point that two alarms read, and `.ABORT` with its batch's number, still have halting values that differ.

**What it does not cover.** A block's own points, such as `TIC.SP` or `XA.LIMIT`, have no table in which to say `stops = false`. They are never refused, and count as before. A point that reaches an interlock through a calculation is a setting. A revision that is already saved is not refused, since the line must still open: a point of it that breaks the rule is a setting.

**Cost.** `PRESSURE > LIMIT` needs one more word in the file. A dozen of the project's own tests needed an edit, and no example did. A pulse of a setting in an expression can be missed while the holder takes a snapshot, where up to eight used to be kept.

**Wrong guesses.** That a loop's `track` only stops things. An outside test had one track to 100%, and half a write opened a flush valve without its drain. Such a point now counts as opening something. And that an alarm on the point makes it "open something". An alarm that no block reads moves nothing, and counting it would have warned of nearly every emergency stop.
