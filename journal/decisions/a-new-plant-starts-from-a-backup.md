# A new plant starts from a backup

**The problem.** No edit can change a line's nodes, so `baton check` advised: back up, `init`, restore. In a trial, steam that had been shut in manual went to 37% before the restore, and a locked-out valve then obeyed a command to open.
The new line drove on its file's first values, and a backup had no lock-outs.

| Option | |
|---|---|
| A new line that drives nothing until it has been restored | A new state for copies to agree on, and a restore of over 5,000 points is several batches |
| The backup as the line's first values, in a file beside `line.toml` | It would hide later edits of `initial`, and every host and the arbiter would need it |
| **`init` writes the backup to every copy's disk, as one saved batch** | Chosen. No node has a new rule: control already takes saved values at a start for a record of how things stood |

The new gateways call themselves new, so control does not make its cautious start. `init` therefore adds the notes that make it so: a latching loop is held, and an automatic motor counts as having been on, so that it trips if it is found off. Every program waits for a reset.

**Lock-outs.** A backup has only the trips that stand, so no restore can release one. `init` takes them all. `restore` takes only lock-outs, since another cause would be a lie.
Without `--with-modes` it locks out only a motor that is stopped: restoring last night's recipe must not stop a cooling pump that has been mended since.

**Not carried:** alarms' states, the ids of actions, and clients' tokens. Nothing fences the old plant from the new, so [the runbook](../../docs/runbooks/start-from-a-backup.md) has it stopped first. Changing the nodes of a running line would remove all this.

**Test.** `a_line_that_grows_by_the_runbook_moves_nothing_and_keeps_its_lock_outs`, `a_restore_brings_lock_outs_back_and_stops_a_motor_only_when_asked`.
