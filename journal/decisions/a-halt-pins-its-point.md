# A halt that goes round the log pins its point

**The choice: a survivor's halt, or one that cannot be saved, leaves its time and its key beside its point in control's state.** Until the log shows an entry for that halt, only a write that is dated later lifts it. From that entry on, positions decide.

## The problem

Such a halt had no place in the log's order. Four things stood in for one, and each had a hole.

| For | There was | The hole |
|---|---|---|
| An unsaved halt of a setting | One time for the whole section, compared with an order's date | A date lapsed after 5 s, and was on one gateway's clock. A halt of another point moved the time. Each took back a later saved write |
| An unsaved stop | The motor's cutoff, as for a trip | The holder was not told the key, so a repeat stopped the motor again |
| An unsaved change to manual | The loop's latch | The same |
| A survivor's stop | Two more words in each motor | Hand stations, modes and interlocks had nothing, and gave way to an older write |

Two were known issues. Seven stories in `undone_halts.rs` and `unsaved_halts.rs` failed before the change.

## The parts, and what each one mends

| Part | Without it |
|---|---|
| A pin for each point, by either route (`control/src/pins.rs`) | A survivor's valve opens again, and one point's halt renews another's |
| Dates compare at any age. Only orders have a deadline | A later write is taken back if the holder hears of it after 5 s |
| A mode, or a setting that can halt, has a date for each gateway that uses it | A later write is taken back behind the second gateway |
| Those dates are *reckoned*: the last stamp, and the least that its clock can have counted since | A majority that hears no gateway could never lift a survivor's halt. It could before, so a story guards that |
| The halt bears its key, and the driver is told the keys of saved halts before their settings | A repeat is carried out again |
| The entry with that key ends the pin | A repeat at a holder that is cut off takes back the write that followed the first |

A halt with no key gets one from its copy, so that its own entry is known if it was only slow.

## Other options

These were argued, and not built.

| Option | Why not |
|---|---|
| Let the log judge: a halting merge always wins | It undoes a later saved write. And control meets the missed write before the merge is judged, so the valve would open for a moment |
| Place the halt at the state's position | Every missed write then counts as later, which is the bug |
| End the pin at any saved write of the halt's value, as before | A missed "shut" and then "open", taken in two steps, undo it |
| Never end it | A copy with old stamps could not lift a halt that it can read as saved |
| Ask the point thread about a key when a halt comes | A halt would wait for that thread, or race it. Told in order, the driver knows just as much of keys as of settings, for 16 bytes a key |
| Let a reckoned date start a motor too | A gateway whose clock has stood still makes it too late, and it would pass a trip |

## What remains

- Two histories with no common clock look the same: `a-blind-majoritys-write-yields-to-a-halt`. The halt stands. Before, the write won, even if it was older.
- A holder that lacks the first stop's entry, like the copy that asks it, cannot tell a repeat from a first stop, and carries it out.
- A halt that only control has saved has not used its key, so its repeat is that write's first landing. To save it under the key would tell the client that the rest of its batch was saved too.
- A reckoned date rests on clocks within 10%. If a gateway's clock stands still while a copy does not hear it, that copy's write can pass for later by as long.

## Checks

`checks/modelcheck/src/pins.rs` has one point, two writes with or without dates, repeats, replies and takeovers by copies with any prefix. Each of its 5 rules is needed.
