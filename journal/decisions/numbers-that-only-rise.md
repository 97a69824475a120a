# Numbers that only rise

## The problem
One `Learn` with version `u64::MAX`, sent with a stolen copy's key, was saved by every copy. The next ordinary write added one, and every copy aborted.
A restart or a rotation changed nothing, because the number was on the disks. A thief with a node's key may stop a line, but not keep it stopped after the key has gone.

Four numbers are like this. Each node goes on from the highest that it has heard of, and keeps it on disk: a write's counter, an epoch, a gateway's
incarnation, and the epoch of computed values. Epochs already had a limit of 2^53, and did not abort. But twenty beacons with a fence a hundred rounds
below that limit left a line that nobody could drive after a restart, since the ceilings that the copies then saved were beyond it.

## Options
| | Why not |
|---|---|
| Saturate | No abort, but no write is ever later than the last |
| A limit in the decoder | The thief sends the limit. The next honest number is one more, and every peer refuses it. This is the fault that epochs had |
| Wider numbers | The same, at the new top |
| Believe only a step beyond our own | A copy with an empty disk must believe any honest line. And steps can be repeated as fast as messages can be sent |
| Believe what a majority says | A thief can lift one copy and not the others, which then refuse it for ever |
| A limit from the wall clock | It would work, but the planes have no wall clock, and should not get one for this |

Any finite order has a top, so the only defence is to limit how *fast* it can be approached.

## What we do
`model::Horizon`. All four numbers have the arbiter's generation in their high bits, so one rule serves them. Anything in the first 65,536 generations is believed at once.
Beyond that a node believes one generation more each minute, with two saved up. A message beyond the horizon is dropped, which is always safe, and moves the horizon as far as
it may go, so that a node which missed the lies can follow those that heard them. The top is 45 days of unbroken lying away. An honest line never leaves the first half.

A disk that an earlier release wrote may already hold a version at the top. When it is read, such a version is moved to the middle of the range, to the same place at every copy and keeping its low
bits. The value stays. Dropping the record would have been simpler, but writes that were saved just below the top would have been lost.

Numbers that are forgotten at a restart, or that concern one action, only need not to overflow, and their decoders refuse any that could (`model::bounded`). Reading found one that the fuzzer cannot reach:
the daemon's status added a report's age to its `idle`. A log position or an epoch on disk that no line can have reached marks the file as damaged.

## What is left
- A thief could still lift counters and log positions to their limits, which [has since been mended](../bugs/a-stolen-key-lifts-counters-and-positions-for-good.md).
- A version that is moved down is the one case in which a point's version falls, once, at the upgrade.
- An old disk with a version between the middle and the top works, but a copy with an empty disk follows it at a generation a minute. An epoch near the top cannot be moved down, since epochs
  must not fall; such a line needs new disks and a restore. Neither can arise from now on.

## A wrong guess
The first story for epochs forged `Outranked` and `Claim`, and passed with the rule removed: those forgeries never reached a disk. A gateway's report did.
