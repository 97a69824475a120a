# A library of phases

Code: `examples/emulsion/library.st`, and `rebind` in `crates/model/src/config/programs/mod.rs`.

## The problem

Every plant doses by weight, ramps and transfers. A phase found its valve by name, so the same dose had to be written out again for each feed.

| Option | |
|---|---|
| Function blocks that every phase has unasked | Each feed still needs a program around one. An upgrade would change a plant's logic with no revision, and their names could clash with a plant's own |
| **A file that a plant copies, and `bind` in the line's file** | Chosen. A feed is one line and no code. The logic is the plant's own, and changes only by a revision |

## What we got wrong first

- The transfer noticed a leak only as a lack of progress. With all of the flow lost, the source would have been empty before that patience ran out. It now holds once a tenth is missing.
- A `TON` for that patience would still have been run out at the resume, and held the batch again at once. The count starts again when it has spoken.
- The kettle's dose holds on a charge below zero. That misses a scale which is zeroed half way into an empty vessel, so this one holds when the weight falls.
- The dose took whatever it found for its tare. An outside test aborted a batch with its monomer in the feed tank, and the next one's reactor got 768 kg for 400. A dose must now be told the most that it may find.
- A transfer whose pump had tripped kept its valves open for the rest of its patience. It now reads the pump's command back.
- A simulated sensor could respond only to its own unit, so no transfer could be simulated. It can now name any actuator behind its gateway.
