# A new era is saved first

Code: `crates/lease/src/gateway/new_era.rs` and `crates/line/src/gateway/waiting.rs`.

## The problem

A token takes its era from the gateways' disks. A gateway obeyed a new era at once, and synced it meanwhile. After a power cut in between, [a token was below what it had obeyed](../bugs/a-token-can-be-below-a-forgotten-era.md).
A wait for the sync removes that, but a failed disk must stop no output.

## Why nothing can be saved ahead

We first looked for a ceiling, as voters have: an era that a gateway saves before it is needed. There is none.

1. A token must be above every era that a gateway may have obeyed with no further sync.
2. A starting gateway's floor must be above every token, since it may have forgotten one.
3. Its siblings obey the same epoch as it does.

So the era that a start opens is always one that the siblings have not saved. Saving two ahead only moves the floor by two.

## The choice

Eras open when a gateway starts, after an outage or a token, and once in 768 takeovers. The gateway waits for each, for a bounded time:

| The gateway | Waits at most | Why |
|---|---|---|
| Has just started, or has had no command for two leases | 0.3 s | It has no output to lose, and the 2 s leave that room |
| Is being driven, or taken over | Half a cycle | That costs no cycle while it is driven. A sound disk adds a few milliseconds to the rare takeover that opens an era |

The time counts from the fence, so on a slow network the sync is over before the first command comes. A disk that still owes an earlier era gets no more time. Later epochs of one era never wait.

| Option | Verdict |
|---|---|
| No wait in a takeover | Built first, so that no takeover's gap would depend on a disk. It left a sound disk outrun when the holder died just as a gateway started. An independent reader judged that a wrong answer is worse than half a cycle in so rare a takeover, and the rule is simpler without the exception |
| Wait without a bound | A gateway with a failed disk would never be driven again after any gateway's restart |
| Hide the fence until it is saved | The holder waits for every fence, so one starting gateway's disk would delay a takeover at all the others |
| Mark the disk when a sibling starts, and take no token on a marked one | No wait. But a power cut within 1.5 s of any start would then need a reseed, which gives up saved writes, to protect a number |
| Refuse the command, and ask again after the sync | Built first. It costs a round trip and a line in the log at each start, and one story's command came later than its 100 ms |
| **Keep the command, and judge it afresh after the sync** | Nothing is sent twice |

## What is left

A power cut can still outrun a disk that takes longer than the wait. One that has hung since before the era is no different from an image. The same reader agreed that this is a choice, and the arbiter's warning names it.
The token must also be granted where nobody else knows that era. Two copies still never drive at once.
