# Applying a revision

Any edit of a line's logic used to stop the line. [The sketch](joining-revisions-to-the-log.md) listed the steps to `baton apply`. Most held. This is what was built, and where the sketch was wrong.

## How it works

A *deed* holds the new files, those that they replace, the settled values and the last hundred authors. The plant's key signs it, and it travels in one entry of the log, which refuses a number that is not above its own.
The entry also lists the new bounds, so the log can refuse a value that was written after the plan without reading a line's file.

Each node prepares a revision on a thread of its own. A gateway changes over just after a command that says that the holder is ready. Scans and commands name their revision, the holder follows the scan, and the first scan has the digest of the carried state.

## Where the sketch was wrong

| It said | Built | Why |
|---|---|---|
| A holder sends the revision to a gateway that lacks it | Any node pulls it in pieces, on the lease plane | A gateway or a copy that is cut off on the point plane must still be driven, or drive |
| A section takes no write beyond the entry until it has changed over | It goes on taking writes, by name | A stop must reach a gateway that is slow to change |
| Refuse while a gateway is two revisions behind | Only gateways that are heard are waited for | A dead gateway would forbid every edit. The digest catches a carry that went another way |
| Each display stream starts a new era | Its table is renumbered, and keeps its versions | Nothing turns stale, and no read goes back |
| Sessions no longer rest on the fingerprint | They do until a node runs an applied revision | Two different files are both revision 1, and must still not talk |

## A file against a revision

Stopping the line to edit its file has to keep working, and so has a node that returns with a stale file. The deed lists the digests of every file that the line has run. A file among them is stale, and the revision wins.
Any other was edited since, and wins unless the line has gone on running the revision. So the exact text of an earlier revision is no edit: `baton rollback` is for that.

## Evidence

The model `revision` has takeovers and restarts at every step, and fails without any one of four rules. The simulator's hazard `Revisions` changes every id with each revision, and the reference controller checks every output across it.
The drill `revisions` and the benchmark's case `apply` do the same to real processes. Over 20 applies on two lines of the usual size, in a test build on a busy machine, the longest gap was 112 ms.

The simulator found one bug. A renumbered block counted as holding no tick, so it took an older page from a copy that had skipped two revisions, and a read went backward.

## Left open

- A revision must have the *frame* of the node's file: its name, nodes and timing. [Nodes have since left the frame](changing-the-members.md).
- A gateway with no disk writes safe values by its file's map until it has fetched the revision. Waiting would leave a dose open if no copy answered.
- A state that a holder has bequeathed is not carried across a revision.
