# A queue keeps the order

## The problem
Two cases of [the deep queue](../bugs/a-burst-fills-a-deep-queue.md#what-remains) needed no storm: a takeover on a link with a quarter to spare that also loses 2%, and a gateway that returns to a recipe of 5,000 points.
Their datagrams had never been counted by kind. Counted, most of both were pieces of one state, sent over and over: up to 520 kB/s on a link of 100.

A piece was sent again when a timer ran out. There were three kinds of timer, chosen by whether the gateway had lately seen a loss, and the queue's own overflow was such a loss.
No timer can tell a lost piece from one that waits.

## The choice
Order can. **A piece is lost once something that was sent later has come without it,** as in TCP's RACK (RFC 8985). Silence draws only a poll of a few bytes, which is such a later thing,
and so is the scan that makes a holder ask for a state. The three timers went, with the pacer's guesses about silent peers. Timeouts come from the same `PeerLink` as the leases'.
The window of the point plane is now `wire::Pacer`, which any sender may use. It belongs to the node and not to each peer, since one narrow link carries them all.

A poll costs a round trip that a blind repeat does not, and a takeover on the saturated network has none to spare. So a state on a lossy link may be repeated blindly up to a number of bytes:
1 KiB, which is no dearer than polls, or 6 KiB if even quick commands take a whole cycle.

One more rule was simply removed. A holder ignored its own round trip on any link that had lost something, and repeated each command three times a cycle into the queue.

## What each change gains
Simulated takeovers behind 1.5 s of buffer with a quarter to spare, on 120 lines of several shapes. Each row but the first has the polls.

| Runs over 2 s, and the longest gap | 2% loss | 5% loss |
|---|--:|--:|
| Timers, with [the new detector](../../docs/failure-detection.md) | 25, 4.3 s | 31, 6.4 s |
| 6 KiB of blind repeats on any lossy link | 8, 2.8 s | 20, 4.2 s |
| 3 KiB | 5, 2.8 s | 9, 3.4 s |
| None | 0, 1.3 s | 1, 2.8 s |
| 1 KiB, or 6 from afar | 3, 2.7 s | 7, 4.2 s |
| **That, and the holder heeds its round trip** | **0, 1.5 s** | **0, 1.9 s** |

The returning gateway, which had stopped every gateway for about 10 s, needs only the polls.

| Elsewhere, median / p99 in ms | Seeds | Before | Now |
|---|--:|--:|--:|
| Takeover, busy | 500 | 215 / 298 | 214 / 294 |
| Takeover, lossy | 500 | 157 / 284 | 156 / 283 |
| Takeover, congested with the shared queue | 500 | 632 / 970 | 628 / 948 |
| The holder dies with a gateway, saturated | 2,000 | 1,462 / 1,715 | the same, with one late run in each |
| 5,000 points saved, healthy | 300 | 5 / 6 | 5 / 6 |
| The same, lossy | 300 | 46 / 325 | 16 / 77 |
| The same, congested | 300 | 942 / 1,543 | 868 / 1,604 |
| One point saved, congested | 300 | 206 / 534 | 210 / 603 |
| Storms on a link of their own that are late | 1,800 | 27 | 20 |

One point needs no pieces, so that row shows how much a p99 of 300 runs moves by chance. Catching up was not timed, though it uses the same transport as a recipe.

## What failed
- **Polls alone** made three stories of the saturated network late, one of them in over 15 runs of 1,000 where 3 are allowed. That is what the blind bytes are for.
- **Two blind repeats of any short message** put 41 kB into a link of 100 kB/s at once. Commands are refused from about 250 ms of queue, since a scan and its command both wait in it.
- **Treating a lossy link as lossless while its timeout is under a cycle** gained next to nothing (7 late for 8). The queue itself raises the timeout, so restraint ended just when it was needed.
  Asking that the link be slow for 1.5 s first was no better (8), and made a story of lost first commands late.
- **Spacing a command's repeats by the steps in flight** worked (1 late), but is one more rule, and was not needed.
- Polls that fell due while the point plane kept silent for a queue kept its thread awake. A poll now falls due at a timeout, and leaves when it may.

## What remains
The aim was one window under everything but the leases, in place of all four queue detectors and three budgets. That was not built: those still stand.
About one storm in 90 is late. In seven that were counted, the queue was mostly the replica's small messages (withdrawals, acknowledgements, proposals, heartbeats),
and then pings, pre-votes and renewals that a stall or a clog had held back. No window covers those, and most of the first kind go with the replica.
