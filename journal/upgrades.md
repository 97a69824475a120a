# Upgrades: one number, switched on by a revision

## The problem
Every datagram began with a protocol version, and a node dropped any other. So a release that touched any message needed the line stopped, for 3 to 9 s.
A new release also wrote its own point log at its first start, which the old one refused, so there was no way back. And the version was raised by hand:
nothing failed if it was forgotten, and postcard decodes a shifted field without complaint.

## One number for wire and disk
| Option | Why not, or why |
|---|---|
| A self-describing encoding, whose readers skip what they do not know | It would have cost bytes in a command that must fit one datagram. And skipping is the wrong default here: a gateway that skips a new condition of a command obeys it |
| Each pair of nodes uses the newest version that both speak | The usual way, and our first thought. But what two new nodes tell each other does not stay between them. A state lies at a gateway for the next holder, and a record goes to disk and then to whoever catches up. So putting one node back could meet data that it cannot read |
| **The line uses its old formats until a person says otherwise** | Chosen. Kafka's and CockroachDB's upgrades end with such a step too |

The number is a field of the signed revision, so `baton upgrade finish` is an ordinary revision that raises it. It needed no protocol: it is
chosen once, saved by a majority, fetched by whoever was away, and a copy refuses one that lowers it.

Nodes take up a revision at different moments, so for a while some send the new formats and some the old. That is why the gate is on what is
sent, and never on what is accepted. Each sealed datagram's first byte says which formats its message is in.

## The greeting
A greeting has the sender's release and the formats that it knows to be switched on. The two ends take the **higher** of those, and talk only if both
speak it. The lower would be the usual choice, and is wrong here. A finish is for good, so the higher is true of the line, and a node that has lost its disk
knows only the oldest that its release speaks, which its peers' release may have dropped. The same rule keeps out an old release that was away at
the finish, and both ends say why.

A line that has only its file counts as using its release's *oldest* formats. With the newest, which is how it was first written, a wiped node with the new
package would have announced them to all its peers, and finished the upgrade by accident. The price is that a new line wants a `finish` too.

## A check that cannot be forgotten
`checks/formats` pretends to decode each message and record, once for each variant, and writes down what the decoder asks for. A test holds
that to the record of the present number. We wrote the tracer, since several of our types share a name and most are private to their crates. Sample bytes would have
missed each variant that nobody wrote a sample for. A digest of the source would have failed at each comment.

The list of types to start from could be forgotten too, so another test finds every decodable type in the sources, and wants it in the description. On the day that it was
written it found one that had been added twenty minutes earlier. Four things have no type, and get a digest of a sample: a session's datagrams,
a new data directory, a section's state, and the fingerprint.

It cannot see a number that keeps its type and changes its meaning, nor the text of a gateway's `positions` file. For those there are two builds side by side, and the disks of
earlier builds, from which a test starts a line: first those of `ade148a`.

## Two builds
`scripts/check-upgrade` builds a commit and the same commit with a patch that changes every message and the point log. It takes a loaded plant there node by node, back,
there again in the other order, finishes, shows that the old release then refuses to start, and restarts every copy on the new disks. With the patch altered to write its log
before the finish, it fails on the way back, as it should.

These are single runs under the standard load, with the development profile, on 32 cores that eight builds kept full. Each audit was clean, and no write failed.
A sample is one line's longest gap while all its nodes of one kind were replaced.

| Plant | Step | Samples | Gap, ms: medians of the steps / worst |
|---|---|---|---|
| 6 lines of 3 to 5 copies | copies, either way | 24 | 106 to 107 / 117 |
| | `finish` | 6 | 112 / 116 |
| | gateways with no partner | | about 15 cycles lost at each restart |
| 3 lines, paired, on two networks | copies, either way | 12 | 107 to 109 / 122 |
| | gateways, either way | 9 | 107 to 118 / 118 |
| | `finish` | 3 | 112 / 113 |

The first runs of the gateways' steps reported no gap at all, because the measure leaves out a gateway that was down, and here each had been. Once it was
measured, paired gateways showed gaps of up to 1,047 ms and 22 needless takeovers. Two things changed before the run above. The holder had been taking healthy
writers for failed, which was mended with the pairs. And the benchmark had been stopping the next gateway after a fixed 1.5 s, before the last was ready; it now runs the runbook's
`baton status --wait`. Sixty lines have not been measured: the one try [starved its clients](two-networks.md#what-else-had-to-carry-on) before it came to the upgrade.
Twenty lines, at a load of 300, had a median gap of 109 ms and a worst of 121 through a restart of every copy. The audit was clean, but writes were taking 0.8 s, and 34 failed.

## Limits
- Releases before this one cannot run beside it, and it writes a point log that they refuse. Their disks are read.
- That a release leaves a new key of a line's file off until the finish is a rule for whoever adds the key. No test holds them to it.
- The simulator runs one build, so mixed releases meet faults only in the wire's own tests. The script's faults are the restarts themselves.
