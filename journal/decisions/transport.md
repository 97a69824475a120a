# Transport: sealed UDP, with sessions agreed at start

## The problem
Nodes must be sure who sent a message, and a recorded datagram must do nothing when it is played again. Three things make
that harder than usual here. A node may restart with no disk, so neither nonces nor replay windows can be saved. Its clock
may be anything, so freshness cannot come from a timestamp. And a takeover uses links that may have been idle for months,
so nothing may need setting up at that moment.

## UDP for both planes
A command is worthless once the next one exists, and a stream would deliver it first anyway, after a retransmission timeout
that is longer than two cycles. Both planes' machines already tolerate loss, because a reconnecting stream loses messages
too. So a reliable transport would add a second layer of retries and remove none. TCP and QUIC were not built for
comparison. Each plane has its own socket, and so its own kernel queue: a catch-up cannot stand in front of a renewal.

Messages are cut into datagrams of 1,200 bytes, and one lost fragment loses its message. Reassembly keeps at most 8
incomplete messages of 144 KiB for each peer, and only of fragments that have already been authenticated.

## Replay without a disk
| Idea | Why not, or why |
|---|---|
| One key per pair, random nonces | Stops forgery and not replay |
| Each datagram names both boot ids, with a window for each sender's boot | The first plan. Boot ids are random, so a receiver cannot tell a sender's new life from a recorded old one. It must keep a window for every life for ever, or accept replays once it forgets one. It also costs 16 bytes a datagram |
| The receiver announces a ticket, which senders quote | A replayed announcement makes the sender use a dead ticket, so a replay can still cost a command |
| **Both ends contribute a challenge, and spend it on one session** | Chosen |

A node takes a session only on terms that echo its own open challenge, and then opens another. The keys are derived from the
pair's X25519 secret, the plane, the direction and both challenges. So no key is ever used twice, a counter from zero is a
safe nonce, and one window for each peer is enough. It has a useful side effect: once a peer's new life has been heard,
nothing from its old life can be delivered.

The exchange is four datagrams of 49 to 59 bytes. A node begins it with every peer when it starts, inside the lease of silence that
it must keep anyway, and sessions never expire. A datagram that cannot be opened prompts a greeting. A greeting names the
session that its sender has, and is not answered with a new one if both already agree: otherwise stragglers from the old
session would prompt a new session, which makes more stragglers.

Greetings carry the configuration's fingerprint. Nodes that differ agree no session, and both say so in their status.

`crates/wire/tests/links.rs` replays everything ever sent after restarts of either end, flips every bit of every datagram,
and runs 300 seeds of loss, replay and restarts, after each of which the link must heal.

Forged datagrams were also sent for 8 s, at 330,000 to 400,000 a second each, to both ports of a holder and to a gateway's lease port.
The holder kept its epoch, a write was saved meanwhile, and the longest time between commands was 139 ms (one run, on a busy machine).

## Cryptography
Best of five, on a machine busy with builds, so rough:

| | ring 0.17 | RustCrypto and dalek |
|---|---|---|
| ChaCha20-Poly1305, 1,172 bytes | 0.80 µs | 2.8 µs (allocating) |
| AES-256-GCM, 1,172 bytes | 0.27 µs | not run |
| Ed25519 sign / verify | 26 / 45 µs | 18 / 46 µs (strict) |

We use ring, and x25519-dalek for the one thing that ring lacks, a static X25519 key. ChaCha20 is chosen over AES although it
is slower here: it is as fast on edge boxes without AES instructions, and half a microsecond is nothing beside waking a thread.
Encoding, sealing, opening and decoding a message of 100 outputs takes 1.3 µs in all. A datagram carries 28 bytes beyond its message.

## Limits
- There is no forward secrecy: whoever steals a node's key can read its recorded traffic. The keys protect the valves, and secrecy is incidental.
- Keys could not at first be changed without a restart; [now they can](../../docs/security.md). Sessions depend on the long-lived keys only when they are agreed, which leaves room for it.
- A message sent before its link's first session is lost, and left to the protocol's own retry.
