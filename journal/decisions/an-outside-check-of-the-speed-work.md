# An outside check of the speed work

The failure detector, the transport, the gateway's threads, the gathering of writes, the client's failover and revisions were all redesigned at once. The question was whether a promise had paid for that.
A model that had written none of the code ran the earlier outside checks, with no judge changed, and read the tests that were replaced. The scripts are not in this repository.

**It found no wrong answer that is new.** Other work shared the 32 cores, at a load of 60 to 300. [The list of promises](../../checks/outside/PROMISES.md#the-changes-of-040) says what was not judged, which includes all of the batches' new features.

## The record of promises

Development builds, with seeds drawn at random. Every run is counted. *Held up* is for how long the recorder itself stood still, on its worst line.

| Check | Build | Seed | Faults | Writes | Held up, s | Rules held |
|---|---|--:|--:|--:|--:|---|
| Six lines, five minutes | 308761d2 | 604233271 | 623 | 81,896 | 2.6 | 56: P57 broke once |
| | f60eefac | 143924962 | 658 | 81,900 | 1.2 | 57 of 57 |
| | f60eefac | 912875188 | 625 | 86,096 | 0.7 | 56: P40 broke once |
| The same, three at once | 000e0cad | 4021999 | 610 | 58,814 | 66 | 56: P20 broke twice |
| | 000e0cad | 519803853 | 599 | 65,530 | 54 | 55: P20 and P53 broke once each |
| | 000e0cad | 970564300 | 590 | 60,672 | 63 | 56: P20 broke once |
| That last seed again, alone | 000e0cad | 970564300 | 625 | 90,652 | 1.7 | 57 of 57 |
| The mixed load | f60eefac | 513038075 | 166 | 21,225 | | 27 of 27 |
| | 000e0cad | 805556234 | 196 | 15,806 | | 28 of 28 |

Fixes that landed after 000e0cad, such as a new holder's wait for a pair's partner, have met none of these.

All 36 stories of writers, amounts and untrue programs were sound on 308761d2. They were not run without their triggers, or on a later build.

- **P57** was a line that said `degraded` while a survivor's stop was listed as an override. That is true and meant, as [last time](an-outside-check-of-overrides.md#after-the-fixes).
- **P40** was a sound dose that ended as `unknown`. Its holder was killed 0.13 s into it, under 10% loss, as a standby restarted. That [has since been fixed](../bugs/a-sound-dose-ends-unknown.md).
- **P53** was the recorder's. It plays the device, and took 0.94 s between the two registers of one write.
- **P20** was a rising output that stood still at a takeover, and then went on with no jump. It was a mistake to run three checks at once on 16 cores, since that starved the devices which they play.
  Twice the gateway had logged its device as out of reach, and the output had paused under the old holder. The other two times it stood for only the new holder's first step, and the cause [was proved later](../bugs/a-ramp-stood-still-at-a-takeover.md).
  The recorder had just stood still, so a reading was probably too old, which pauses an integral. The table bears that out: such steps came with no takeover too, and never in the runs with a prompt recorder.

| Single steps at which the output stood | With no takeover | At a takeover |
|---|--:|--:|
| The first three runs | 0 of 18,165 | 0 of 162 |
| The three at once, within 0.3 s of a stall of over 80 ms | 32 of 2,880 | 2 of 26 |
| The three at once, otherwise | 6 of 15,307 | 0 of 119 |
| The same build alone, run once to tell it from the crowding | 0 of 6,238 | 0 of 58 |

## The short lease, gathered writes and the client's failover

Those checks give every node a machine of its own, so they never meet a short lease. A new script put a copy and a gateway on each of three machines, and cut, froze or killed the holder's.
Six clients wrote over HTTP and two with `baton set`, each to a point of its own, and confirmed reads at every copy followed their writes. At the end every node was killed at once.

| Build | Losses of the machine | Gap at the other gateways, ms | Writes saved | Gathered, at one copy | Confirmed reads | Breaches |
|---|--:|--:|--:|--:|--:|--:|
| 308761d2, with no short lease | 6 | 1,255 to 1,600 | 3,770 | 996 | 3,314 | 0 |
| f60eefac | 15 | 327 to 331 | 8,900 | 2,293 | 8,193 | 0 |

No epoch fell, no gateway obeyed an old holder after another had obeyed a new one, and no read lacked a saved write. No `baton set` failed while a machine was lost.

## The tests that were replaced

Each was read beside its old form. None was run against a planted bug.

| Tests | Verdict |
|---|---|
| The detector's complaints, the publisher's pings, the rates of reports and positions, the proofs of ports | As strict, for the new design's messages and times |
| `heavy-programs-slow-a-takeover`, the cut-off holder's stop, motors, counts and foreign code | Stricter: they assert the right result, in more cases. Two feeds on one clock are now refused |
| A new era's sync | As strict, for a takeover that now waits half a cycle |
| A revised recipe | Stricter: exact weights where there was a hold. The generated stories look for an overrun's cause back to its own step, which is a little wider and right |
| The proxy that delivers late, the bridge's owed answer, the flood of OPC UA | The same assertions. Only the set-ups wait for other things |
| `freeze_between_commands` | The same assertion, and its premise is now true more often. It goes by the time since a command, so a write that is 50 ms late can still be in flight |
| The simulator's check of prefixes | **Looser:** it no longer covers `.MAN`, which control now writes too |
| `recipes-can-delay-a-start` | **It shows nothing now,** since its draws moved. The bug is still listed |
| The excuse in `judge/two_writers.rs` | Justified: it needs a clock beyond the promises, and both gateways seen able to write. **It is wider than it need be,** since for a lease it covers the line's other pairs too, and asks for no alarm |

## What is promised less

- G9 behind a pair now needs the clocks of G12. That is agreed: a writer whose clock stood still sees no time pass, only its device could refuse it, and `SYS-OVERLAP` says so afterwards.
- Three figures outside `docs/promises.md` did pay for speed. A blocked idle port is named within 6 s, where it took 2. An image from the last second before a blackout can pass for a disk, where it was half a second. A rollout exposes thirty lines, where it was twelve.

## Three proposed limits

A limit needs a harmful history that looks like a harmless one to every node, and no refusal or wait that would be better. Baton must also say when it is in doubt. **All three stay known issues.**

| Proposed | Why it is no limit |
|---|---|
| A sound dose ends as `unknown` | The answer is true, and says the doubt. But the standbys hear the gateway's clock before and after, and only answers to the dose's own questions count. A gateway could also ask before it opens. A new story shows it with the holder's death and a cut of 10 ms |
| A stop is saved without the rest of its write | The log knows that the stop came without its table, and could list it, as it does other stops. Today half a write shows as saved, with no alarm |
| A refusal's key is not saved without a majority | The copy knows that its save has failed, and still gives a final refusal. A 503 that carries the reason would be true |
