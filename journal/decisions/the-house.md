# Folders, crates and words

## The problem

`crates/` held the simulator and the drills beside the code that drives valves, and three more checks lay at the top. The daemon
was one crate of 10,730 lines. `admin` and the lab linked all of it, HTTP server and Modbus included, to learn where a plant's files lie.
And a reader had to learn a private vocabulary: *door* alone meant the HTTP listener, any open port, and a program that speaks OPC UA.

## Where the daemon was cut

We listed what each file imports from the others, and cut where the arrows were few and all one way. The API's bodies and the adapters had left
already, which brought it to 9,350 lines.

| Crate | Lines | Why it is one |
|---|---|---|
| `os` | 483 | The three below all need it |
| `files` | 1,113 | It is all that `admin` and the lab used |
| `devices` | 1,063 | It knows only `Io` and `os`, and the next field protocol goes beside Modbus |
| `node` | 5,338 | A copy's and a gateway's threads |
| `daemon` | 1,478 | The process and its HTTP server, which can now reach a copy only through `Service` and `Access` |

What we left together:

- **Copy and gateway.** Two crates would need a third for the transport and the keys that they share, and nothing links one without the other.
- **The queue between threads** stays in `node`. Its `Merge` trait is implemented for types of other crates, which Rust allows only in the trait's own.
- **HTTP and `run`.** A server above the threads needs something above both to start them, and that is a hundred lines.

The same rule of Rust moved the mapping from a `Refusal` to its HTTP status into `node`, where we would rather not have it.
The new crates keep the optimisation level that their code had. We did not measure whether calls across the new boundaries cost anything.

## Words

Older entries of this journal use the words on the left.

| Was | Is |
|---|---|
| door (for OPC UA or Sparkplug), its papers, briefing and footing | adapter, its credentials, `AdapterAnswer` and `CopyState` |
| door (for HTTP) | listener |
| seats, porch; reception; entrance | connections; handshake; upstream |
| doorbell, heart | waker, heartbeat |
| chronicle | `HolderHistory` |
| pursuit | pending action |
| hearsay (of a stamp) | clock bound |
| metronome | scan timer in a gateway, jitter probe in the lab |
| courier | `ReliableTransport` |
| horizon | sanity limit |
| warrant | proof |
| vitals, parcel | telemetry, payload |
| desk, gallery | mailbox, watchers |

*Tenure* stays, because the API's schema has it, and Raft's *term* would be taken for an epoch. *Upset* is what operators say. *Notary* both signs and
verifies, and `Signer` is taken. [The map](../../ARCHITECTURE.md#words) defines them.

## What holds it

`crates/baton/tests/layers.rs` checks the layers of both folders, that only the command line carries a check, and that only it and the fuzzers link a running node.
`documents.rs`, beside it, checks every relative link with its heading, and every path that a guide names.
