# A holder that is cut off repeats a stop

**Fixed.** A stop is saved under a key, and then a start. The line passes to a copy that is cut off from the log and has neither entry. The stop's repeat reaches that holder, which stops the motor again, and says that it has.

It came with [overrides](../decisions/whatever-goes-round-the-log-is-an-override.md). Control's state used to keep the last 64 keys of stops, so that a successor knew them. Then only the holder's copy did. It errs on the safe side, and was first taken for a limit. An independent reader pointed out that the earlier release told the two cases apart.

**Fix.** Each section's state has the keys of the line's last 64 saved stops that it has passed (`control/src/stop_keys.rs`), also where a later start in the same step hides one.

- A holder goes by such a key only if its own log ends before that entry. Otherwise the log knows better, and so the keys need no sweep to expire with the log's.
- A point counts as repeated only if every section that uses it has passed the entry. One that has not still needs the stop.

**Tests.** `a_keyed_stop_is_not_carried_out_again_by_a_successor_that_lacks_its_entry`, and the story after it.

**What remains** is the choice `a-cut-off-holder-forgets-old-stops`. After 64 later stops the holder takes a repeat for a new stop. To keep every key would let a flood of stops grow the state that a takeover must fetch, and to refuse in doubt would refuse a real stop. Two readers who wrote none of this have judged so.
