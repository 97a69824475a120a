# One stop, for a release that speaks one protocol

**The problem.** Release 0.3.0 ran beside 0.2.0, so most of its fixes had two behaviours: 47 comparisons of the protocol's number in 36 files, and about 50 words of control's state that
existed only after `upgrade finish`. Twelve of its 84 known issues lived on the old side. The redesigns that follow change the state's layout and most messages, so running beside 0.3.0 would have meant keeping all that they delete.

## Options

| Option | For | Against |
|---|---|---|
| Speak 15 and 16, as the rule was | No stop | Every redesign twice, and a new dozen of bugs that exist only during an upgrade |
| Speak only 16, and let nodes read old disks unasked | No command to run | Nothing checks the line before it is too late to go back. One node restarted early stops the line with no word of why |
| **Speak only 16, and migrate the stopped line** | One place checks everything. There is a way back | Each line stops once |

The deletion alone took out about 650 lines. The twelve bugs are retired with the old protocol, and were not fixed in it. Rolling upgrades stay for later releases.

## How the migration decides

- **Two numbers rise,** the log's from 8 to 9 and that of a gateway's files from 4 to 5, though today's readers could read both. That is what makes a node refuse an unmigrated disk, and the old release a migrated one.
- **Each copy keeps its own log.** Giving every copy the best one was considered. It would heal a lagging disk, but it is an election written a second time.
- **A backup must stay one.** A converted file names no birth, since it may yet travel to its host. So the migration asks the file system first, and marks a log that was put back. If all were copied, they were moved together, and only the gateways' positions judge them.
  Marked logs are converted first: a repeat that found one alone would take it for a whole plant that had been moved.
- **The length noted on the file has a new name.** `scp` writes over a file and keeps its attributes, and a converted log is shorter. The first draft excused any file with no birth instead, which would also have excused the directory of `init` being put back.
- **An active batch, a survivor's unsaved writes and waiting changes of alarms are refused,** not converted. Their rules change in this release, and the old one can settle them in seconds. The last entries of a log may be committed without its saying so, so both checks apply them all.
- **Old text is never compiled.** A lenient parser would need a switch in every new refusal. So if this release refuses a stored revision, the edited file is signed as the next one, and only the tables of nodes are compared. The price is that this one edit has no plan: a changed unit renews no version, as in a file that has never had a revision.
  A text that this release accepts takes no edit here, since `baton apply` can plan that properly.
- **The way back ends when the line runs.** After that, old disks would lose saved writes and reuse versions. The kept file is a copy, which the old release would call a backup, so `--undo` writes the same saves under a heading with no birth.
  Kept files have a new suffix, or those of an earlier migration would be put back too.

## Checked

Real plants of the last release: a batch refused and then aborted, a force, records, history, a refused revision, and the way back. Files of all four earlier releases, with a kill within every step of the migration and of its undoing.
