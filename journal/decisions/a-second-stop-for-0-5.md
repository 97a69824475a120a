# A second stop, for release 0.5.0

**The problem.** Release 0.4.0 promised that its successor would run beside it. The commit after it changed formats under the same number, 16, and the record of formats
let that pass, since nobody had closed the record at the release. So two programs that could not understand each other both said "protocol 16", and one could not read
the other's disks: `Past`, in a log's snapshot, had gained a field in its middle. The fixes of this round change more messages still.

## Options

| Option | For | Against |
|---|---|---|
| Speak 16 and 17, as the rule was | No stop | Until `upgrade finish` every node would have to keep the faults that the round removes: the short lease, and stops with two identities. [The last time](one-stop-for-one-protocol.md), 12 of 84 known issues lived on the old side |
| Keep the number 16 | Nothing to do | Nodes of two releases would greet each other, and then misread each other's messages |
| **Speak only 17** | Each fix has one behaviour. A node of 0.4.0 is told apart at the greeting | Each line stops once more |

## What it costs

Each line is brought to rest between batches, stopped, migrated and started: seconds for the tools, and whatever the process needs. The promise of a rolling upgrade moves on by one release.

The record of protocol 16 is closed exactly as release 0.4.0 had it.

## What is converted

- **The log's number rises to 10,** though today's types extend 0.4.0's. So a copy refuses a disk until the migration has looked at the whole line, and 0.4.0 refuses a migrated one. A gateway's files stay as they are.
- **`Past` had changed in its middle.** Its old form keeps its variant of the snapshot's parts, and is only read. The new form is a new last variant.
- **Copies could have disagreed.** A log is a snapshot and the entries after it, and the migration applies those under today's rules. Each copy took its snapshot at another entry, so one would know of a stop that another did not, and later judge a write differently.
  So each log takes the furthest committed state that it passes through. One that ends earlier is sent that state as a snapshot, since no converted log keeps committed entries. To give every copy the best log whole would have been an election written a second time.
- **A batch of 0.4.0 need not have ended.** It is held, as after a blackout. With an edited file it is still refused.
- **An entry keeps its meaning.** A holder's report of a survivor's stop was saved by 0.4.0, and is now only listed. Applied again under the new rule, it would have had another version, and a later conditional write would have been lost. The old meaning keeps the old tag.
  Comparing the two records of formats could not show this. Only reading the changes of `log/src/state` did.
