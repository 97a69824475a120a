# A replaced writer closes its dose

## The problem

G3 once said that a gateway accepts nothing after its lease ends. It now says that no *command* is obeyed, and a pair's replaced writer may close its own dose for two leases after its last command.
Can the first wording be restored?

## Options

| Option | What follows |
|---|---|
| Close a dose only under a permit | A permit lasts about a cycle. A dose that is due during a takeover runs on for up to 2 s, and with no successor until the watchdog trips. That is an overdose |
| Close every open dose before the lease ends | The wording holds. But a takeover that waits out a lease then cuts each dose, and so would a late renewal. A closing write that is lost has no time for a second try |
| **Close it for two leases** | Kept |

We wrote the second as a change of two lines in `line/src/gateway/pair/doses.rs`, but its stories were not run. So its row is reasoned, and not measured.

## Why

It can be restored, at the price of wrong doses. The write in question only shuts a valve that this gateway opened, at the time that a leased command gave it. A single gateway does the same, and gives the safe state too.

Its one danger is to cut a dose of the partner's. So the partner begins none while it can come, which the model `pair` checks (`WaitForClosing` and `CloseInTime`).
