# A pair owes a removed output

**The problem.** An outside test left a removed pump running in three ways. A paired gateway dropped what it owed after a time as the spare, at the end of its turn, and at a restart.
It had a reason: a late safe value could land on a device that has since passed to another line. What it lacked was any way to know what its partner had done.

| Option | Why not |
|---|---|
| Write it at the next turn, whenever that is | That may be months later, on another line's device |
| The spare reads the output until it sees it safe | It cannot read a `one_connection` device, and if it was off it may see the next owner's value |
| Report "given up" after a switch | True, but the pump runs on, and the guide says to run `apply` again |
| **Ask the copies** | Chosen. They already keep each section's last word, for `apply` |

Both partners keep the debt, on their disks too. One that has missed the last text, or lost its disk, works it out from the signed revision, which holds the text that it replaced.
The spare asks once a second. A new writer asks again, and writes only once every copy has answered, or a majority and half a second has passed. Until then it reports nothing.
A writer that sees the output leave need not ask. If a word may be from before the removal or after, the writer gives up, so that nothing is written and a person is asked.

## What remains

- Until an upgrade from 0.2.0 is finished the copies cannot be asked. A spare then relies on its partner after `hold_ms`, as before.
- A word is not an entry of the log. If the writer dies having told only copies that are then out of reach, its partner writes the safe value a second time.
- With no majority, a new writer puts the safe value off.
