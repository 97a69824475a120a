# Upgrades: one number, raised by a revision

**Choice.** One protocol number covers all that nodes send and store. A greeting says which numbers its sender speaks. A line keeps its old number until a signed revision raises it.

## The problem
Every datagram began with a protocol version, and a node dropped any other. So a release that touched one message needed the line stopped. And the version was raised by hand:
nothing failed if it was forgotten, and postcard decodes a shifted field without complaint.

## Options
| Option | Why not, or why |
|---|---|
| An encoding that describes itself, whose readers skip what they do not know | It costs bytes in a command that must fit a datagram. And a gateway that skips a new condition of a command obeys it |
| Each pair of nodes uses the newest number that both speak | What two new nodes tell each other does not stay between them. A state lies at a gateway for the next holder, and an entry goes to disk. A node that is put back would meet them |
| Raise the number by itself once all nodes are new | The last restart would end the way back, just when the new release first runs alone |
| An entry of its own in the log | Gateways do not read the log, so it would need a courier and a file of its own |
| **A field of the signed revision** | Chosen. It is saved by a majority, brought to whoever was away, and kept on each disk, with no new message. A kill leaves it saved or not |

An earlier design also put the number into each datagram's first byte, with a codec for each number. That is left out: a new form is a new last variant, which any later release decodes, and the number only says when it may be sent.

Two ends take the **higher** of the numbers that they know, and talk if both speak it. The lower is the usual choice, and is wrong here: a node that has lost its disk knows only the oldest that its release speaks.
For the same reason a line with no revision uses its release's oldest number. With the newest, a wiped node with the new package would finish the upgrade by accident. So a new line wants a `finish` too.

A peer's release is noted only from a greeting that echoes our challenge. Otherwise a replay could hide that a node had been put back.

An old node that learns of the finish only from its peers stays up, unheard. We first meant it to exit. But a gateway that stays up still gives the safe state, and one node that had skipped a release would have stopped all the others.

## A check that cannot be forgotten
`checks/formats` pretends to decode each message and record, once for each variant, and writes down what the decoder asks for: about 970 lines. `serde-reflection` was not used, since it wants unique names and each inner enum traced by name, and most of ours are private, with four called `Message`.
Sample bytes miss each variant that nobody wrote a sample for. Another test finds every decodable type in the sources, and wants it described.

Six things have no type, and get the digest of a sample. The least obvious is a file's fingerprint: one more field in a loop would change it, and lines with no revision would then refuse the new nodes.

## Two builds
`scripts/build-next-release` makes a release in whose protocol every message has one more byte and the log has another format. `scripts/check-upgrade` takes four paired lines there, back and there again under the standard load, draining each machine.
It kills each line's `finish` together with its log's leader, shows that the old release then refuses to start, and restarts every machine twice on the new disks.

One run, with the development profile on a busy machine: 36,004 writes saved and none failed, 51 changes of holder, a longest gap of 189 ms, no watchdog trip and a clean audit. One kill came before the save and three after; one more `finish` mended all.

## Limits
- The check cannot see a number that keeps its type and changes its meaning, nor the JSON of a gateway's log. History has its own number and pinned files.
- That a release refuses a new key of a line's file until the finish is a rule for whoever adds the key.
- The simulator runs one build. Mixed releases meet faults only in `scripts/check-upgrade`, against a made-up release.
