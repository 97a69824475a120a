# What a revision keeps

## The problem

Outside tests found seventeen faults around revisions, with three causes.

- Each layer had its own idea of "the same". An output went by tag in the plan's trial, by channel at the gateway and by address in the plan's list. A choice went by name in a program and by number in the log. A bypass went by text in control and by number at the copy.
- The plan made up a state from the points that a client can read. It had no forces, batches, timers or dormant values.
- Long-lived things kept the revision of their start: the HTTP router's handle, the adapters' catalog, and `baton watch`.

## What was chosen

**`Keeping`, in the model, compares two revisions:** which terminals are vacated, what a gateway will find at the new ones, which values must be saved again, and what must be refused. The plan and the copy that saves the revision both ask it. The gateway's `Transition` compares the same `Terminal`s.

**The plan runs on the holder's state.** One call gives each section's words, the forces and the batches' records. The trial rewrites the header of each state to its own clock and log, and takes the holder's steps. The invented state is gone. A line without a holder of this release is tried from nothing, and the plan says so.

**Values name their revision, and writes may name their unit.** Adapters and `baton watch` show no value until they have that revision's catalog. The adapters' ids outlast revisions, so only a change of meaning ends their sessions.

**The router hands each request the newest revision.** Before, each handler had to remember to ask.

## What was rejected

- *Converting a saved choice, or a saved number, in the revision's entry.* The log applies that entry some cycles before a gateway changes over, and control takes it under the old program. `Base` converted from 2 to 1 would open the acid valve for those cycles. Holding the value back needs rules in the replica, the driver and the carry, and a survivor corrects no state. So an entry only saves the same number again, and a renumbered choice is refused while it is saved.
- *Converting units.* They are free text, and a changed label may be a correction.
- *A revision's number as a write's condition.* Any revision would refuse every such write, unless each copy kept every earlier catalog. A unit needs no memory.
- *Refusing to rewire a running output.* The guide offers it, and what the gateway does can be forecast from the words that it left.

## Costs

[A later design](a-value-keeps-its-meaning.md) has ended the first two.

- A point that nobody has written counts as written once its unit changes and its number does not. Later values in the file then do not move it, which the plan says.
- If such a point's number changes with its unit, it keeps the version of a point never written. Only `as` then tells the two meanings apart.
- A change of one unit ends all OPC UA sessions of the line.
- On a revised line, the versions of sensors and computed points are 17 characters longer.
