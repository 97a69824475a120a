# Carrying state, and planning with it

**The problem.** A section's state is a row of words, and any edit moves them. What was not changed must go on bit for bit, while the blocks' own words are changed all the time.

## Naming the words

| Option | Verdict |
|---|---|
| A `carry` method in each block | A forgotten field is reset in silence. Not built |
| A block's tag, and the word's place among that block's (commit 2be540f5) | One more permissive shifts a motor's timers, unless each optional part has a key of its own. Not taken |
| A string for each word | Sound, but some 50 call sites to edit and keep unique |
| **The place in the source that asked for the word** (`#[track_caller]`), within a scope such as "this loop" | Built. A block opens its scope in one line, and a new word needs nothing |

Places are compared only within one process, so two builds still agree. A section that only runs notes no names. Two tests guard what is left to forget:
a revision that changes nothing must carry every bit of a random state, and each place must ask for equally many words in every scope, which a list without scopes does not.
The ordered log then changed the header, the slots and the orders' words, and the carrying itself needed no edit.

`Carry::between` takes 7 ms for a gateway of the generated line, so it belongs off the drive thread, where that commit's 6 ms caused needless takeovers. `Carry::apply` takes 4 µs.

## What each rule is worth

Each was taken out alone. The tests make 340 random revisions beside an unrevised twin, with the loops far from their setpoints, and revise the kettle twice a second through a batch. Moves are those of the first failure.

| Rule | Without it |
|---|---|
| A controller's memory goes if its measurement, span, action, terms, limits or target change | a valve jumps 25% |
| That holds through calculations and channels too | 10%, when the measurement's formula changes |
| A loop's output goes if what it moves changes | 8% |
| A loop without an output adopts the one that moves nothing | a new cascade or split range faults in its first cycle |
| A new ramp starts from the working setpoint | it ramps up from 0 |
| Alarms that wait their turn in a flood are carried one by one | some are never raised |

An actuator that loses its block goes to its safe state, since nothing would ever stop it. A block that moves to another gateway starts afresh, and the plan says so.
A changed default of a setpoint acts as a write does, kick included: that is a move that was asked for.

## The plan

It steps both revisions for three cycles on a likeness of the line, made from the points. Its tests then make the revision on a line with all its memory, and compare every output and value. It takes 0.2 s on the generated line.

- **Changes** come from the two files as TOML, with families spelled out. That commit described each key by hand in 22 kB, which a new key would silently outdate. The price: writing out a default shows as a change.
- **A saved value wins** only if its version is not the initial one. That commit gave unwritten values the revision's number as their version, and so called them saved after the first apply. Keep the initial version for them.
- **A value that no longer fits** is settled in the plan. My first thought was the nearest that fits, as `Catalog::as_used` has it. But next to a motor's `auto` is `run`. So a motor stops, another code takes the file's value, and only a quantity goes to the nearer end.
  An *unwritten* `auto` needs settling too, since control takes a new default of `run` back as a late order.
- **What it cannot see** is listed: changed programs, and sensors without a known reading. Timers and totals are blank in the likeness.

`baton diff` shows it today. `apply --dry-run` was not added, since there is no `apply`. `diff` leaves out the resets and the refusals, which are true only of a change without a stop.
