# Tags are the stable ids

**The problem.** Every id is a position in the line's file, so one new point shifts thousands. To change a line while it runs, nodes on neighbouring revisions must not mistake each other's ids.

## Options

| | Costs a cycle | When ids run out | Touches |
|---|---|---|---|
| 1. Give each id once, and leave holes (commit 2be540f5) | nothing, but tables only grow | after 8 million points of a kind or 65,536 actuators, for good | whatever takes ids for dense: the catalog, the displays' blocks, each gateway's ranges |
| 2. Send tags | 15 bytes for 2, in every message | never | every message |
| 3. Ids are positions in one revision, and a table by tag leads to the next | nothing | never | only the change-over |

That commit rejected the third for two reasons: a copy could skip a revision and keep a value that the others had dropped, and every saved write would have to be translated. [The ordered log](the-ordered-log.md) ends both.
Its registers are declared by tag for good, a dose names its actuator by one, and every copy passes the same entries. So all that is *stored* has a stable id already, and a second one in `model` would be a second table to keep in step.

What is left is in flight, and the first option did not spare it a revision's number either: a scan, a command and a state are rows of positions in one section.
The one thing that it did spare is the displays' streams, which under the third must start a new era at each revision. That is its price: up to one lap of the carousel with older values, unmeasured.

**Chosen: 3.** `Renumbering::between` gives the table, in either direction, as runs of ids. On the generated line of 50,000 points it takes 7 ms, and reading a revision 10 ms (medians of 21, development profile, on a busy machine).
No id of revision 1 moves, the catalog keeps the file's order in every revision, and the ten-thousandth revision is as small as the first: 10 kB. A point that changes its kind under one tag counts as another point.

## Nodes are the exception

Epochs, votes and keys name nodes, and leases must work without the log. So a node keeps its *seat* for as long as it is a member, wherever the file lists it.
"Never reused" is impossible here, since an epoch has three bits for its owner. There are 7 seats for copies and 64 for gateways. A newcomer takes the one that has been free for longest, and never one that the same revision frees.
Since a majority of the copies must stay, two neighbouring revisions have 7 copies at most, so seats never run out: a test replaces two of five 3,000 times.
An epoch stays unique because a newcomer learns the highest promise before it draws one, as a copy with an empty disk does today.

`Roster` is still two counts. So today a seat equals its node's id only until a node has left: see [what remains](joining-revisions-to-the-log.md).
