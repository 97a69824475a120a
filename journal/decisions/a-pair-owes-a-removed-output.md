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
The spare asks once a second. A new writer asks again, and writes only once every copy has answered, or half a second has passed. Until then it reports nothing.
A writer that sees the output leave need not ask. If a word may be from before the removal or after, the writer gives up, so that nothing is written and a person is asked.

## A second revision

At first a new writer waited for a majority's answer, so [under a survivor the pump ran on](../bugs/a-new-writer-puts-off-a-removed-output.md). It could not go by the survivor alone, since a word is no entry of the log: a copy that was off when it was given never gets it, once the writer is gone.

So the word now goes into the log. Once a pair has given it, `baton apply` saves one more revision, with the same files, that *cedes* those devices. No gateway writes a ceded device by an earlier map, and no section goes back to an earlier revision.
A line that takes such a device has it ceded first, if the command was cut short or was a change of nodes. A writer that still has the debt therefore knows that nobody has been told to use the address.

| Option | Verdict |
|---|---|
| Write on the survivor's word, and change nothing else | A partner and a survivor that were both off for the removal would stop the address's next user. We first thought that a survivor's restart was enough, and that test passed without the second revision: a copy keeps the word on its disk |
| Cede only when another line takes the device | It saves a revision, and protects no user outside the plant's lines |
| Keep the output for one revision, pinned to its safe value, and drop it in the next. Ordinary commands then write it, and the debts could go | They could not go. A line that has had no revision takes edits at a restart, `apply --stopped` has no holder to command anything, and an actuator that is only rewired would need two terminals at once. Each of those still needs a gateway that remembers its last map. So the pin would have been a second mechanism, in control's last stage |
| **Cede in a second revision** | Ceding was there already, for isolated gateways. It adds no stored form, and no rule to a gateway |

## What remains

- A survivor and a partner that have both missed the second revision write the safe value once more. Had they missed the first too, they would drive the output as before.
- `apply --stopped` and a change of nodes save no second revision. Until another line takes the device, only the copies that heard the word protect its address.
