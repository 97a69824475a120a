# Which revision a node trusts

**Choice.** A node runs the newest revision that the plant's key has signed, and its file only if there is none. A gateway that starts writes nothing until it has reason to trust its map.

[A second reading](a-second-reading-of-revisions.md) left both holes open.

## An edit against a revision

An edit of `line.toml` won if every node started together. That was meant for a stopped line, but a blackout looks the same. So a forgotten draft could replace a signed interlock months later, with no plan and no author.

| Option | Why not, or what it costs |
|---|---|
| A node refuses to start on an edited file | The draft would keep the line dark after the blackout |
| The key signs the edit, which then wins as before | The line still falls back to "revision 1". A second, unsigned edit would bring back the revision from *before* the first |
| The log carries a new timing, for the next start | One node's restart would cut it off from the rest |
| **The edit is ignored, and `apply --stopped` leaves a signed revision beside the file** | Chosen. Its plan knows no saved value. Its number comes from the plant's directory, so from an outdated copy of that it is too low: the nodes keep theirs, and say so |

Numbers now only rise. That removed the notion of a *live* revision from the courier, the log's offer and the succession. A line that never had a revision takes edits as in 0.1.0.

## A gateway's old map

Three writes need no command, and so met no check of the revision: closing a crashed dose, the safe state, and leaving safe an address that has left the map. With an old file and an empty disk, the first shut a heater in 7 starts of 7.
Holding back those three was built first, and was wrong. Each link also writes a heartbeat by the map, and so fed the very watchdog to which the safe state had been left. A test of a crash loop showed it.
Now the devices' thread does not start, and every order waits. A gateway that changes over meanwhile drops them, with the old resting and safe values, and leaves safe only what its own disk lists.

| The gateway | Trusts its map |
|---|---|
| obeys a command | at once |
| sees a later revision in its log, or hears of one | not until it runs that |
| has heard every copy | at once |
| logged a cycle less than two holds ago | after a cycle, since a dose may be running |
| has neither disk nor log, and hears no majority | never: the devices' watchdogs give the safe state |
| is any other | after half a lease, which leaves the rest of its silence for reading the devices |

A majority's answer does not end the wait at once, since an emptied copy answers too. Nor does a fresh log, since the revision may have come in the seconds that the gateway was down.
The cost is that a crashed dose is closed, and a watchdog fed, later: by a handshake and a round trip, or by a cycle if a copy is away.

## What became of the waits

They left a gateway that heard no copy writing by an old map. [A gateway now keeps silent](a-gateway-keeps-silent.md) instead.
