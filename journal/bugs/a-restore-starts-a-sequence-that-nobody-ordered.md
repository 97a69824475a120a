# A restore starts a sequence that nobody ordered

**Found** by an outside test of the operator's tools. A feed was shut in the backup and on the line, and `restore --with-modes --with-retained` opened it for a whole dose, in 12 of 15 restores.

**Cause.** The retained values and the points were two entries of the log. Between them the program scanned on the backup's step and today's inputs.

**Fix.** A program skips its scans between the two. The restore saves the retained values as *half of a backup*, writes the points, and saves the values again with the position of that write. Control scans only once it has reached that position.
Outputs hold meanwhile, as when a device misses an answer. If the rest does not come in two seconds, the program stops until it is reset, and so it does after a blackout in between.
The programs go in turns, and a point that was found the same is read again once they wait: see [the stop that was lifted](a-restore-lifts-a-stop-unsaid.md) and [the programs that stopped](a-restore-stops-many-programs.md).
A restore that would leave out one of the program's points is half a restore for good, and is refused. The points that move machinery go in the first write, so a restore of over 5,000 points does not split them.

**Options.**

| Option | Against |
|---|---|
| Points first | The same fault the other way round: today's step, and the backup's inputs |
| Stop the program, and reset it afterwards | Its valves shut and its motors stop for a moment, even where both states have them running |
| One entry with both | The cleanest. But a write would have to carry books through every layer of the write path, and control is told of books and of settings apart, so it would still have to wait |
| **Skip scans, for a bounded time** | Two more entries for each program. A restore that is held up stops the program |

**Tests.** `a_program_never_scans_between_a_backups_values_and_its_points`, `a_restore_that_is_cut_short_stops_the_program_until_it_is_reset_and_then_no_more`, and `retained_values_come_back_from_a_backup_in_a_running_line_and_in_a_new_one`, which used to put the inputs back by hand first.

**Cost.** `--with-retained` without `--with-modes` is refused while one of the program's points differs.
