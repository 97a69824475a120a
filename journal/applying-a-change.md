# Applying a change: what the engineer's side decides

[Revisions](revisions.md) and [changing the copies](changing-the-copies.md) are about the nodes. This is about `baton apply`, which [has a guide](../docs/changes.md).

## The command keeps no state

A change of copies takes several revisions, and the command can die between any two. One way was a progress file in the plant's directory. But the line may have
decided a revision that the file never heard of, so the line must be asked anyway. So each run asks what the line runs, and makes the next revision towards the
file until they agree. Running it again is the only recovery, and the drills kill it at every step to show that this is enough.

The price is that a second run cannot tell its own first try from a colleague's. A winner with the same files, made before this command began, counts as ours.

## The plan uses the core's rules, and has none of its own

The first plan had a list of the keys whose change resets a loop, which was a second copy of what the nodes do. Now it carries the state with the nodes' own `Carry`, and steps
both revisions once. That state is made from points, so it lacks timers and programs' variables. Fetching the holder's real state would show those, at the cost of one more
call that exposes control's memory. It was not built, and the guide says what the plan cannot see.

## Tokens are in two places

Tokens travel in revisions, and the file stays. Without the file, a line with no majority could not be given a token, nor have one revoked, and that is when a stranger comes to help.
Each change raises a serial number, and a copy uses whichever of the two is newer. Where all nodes read the plant's own directory no revision is made, so a token costs no number.

## A device that moves

Nodes refuse a revision that moves an output between gateways. Whether the old gateway has really obeyed the revision that removed it is checked only by `apply`, which
looks back 50 revisions. Whoever has the plant's key and signs revisions by other means can skip that check.

## What it costs

These were measured with a release build, on 32 cores that other work kept 72 to 94% busy. Each line had 50,000 points and the standard load, and all lines were changed at the same moment.

| 6 lines | Applies | Each took, median / worst | Gap, median / p99 / worst | Lost cycles | Lost saved writes |
|---|---|---|---|---|---|
| `bench --case apply --copies mixed --rounds 40` | 240 | 0.60 / 1.17 s | 108 / 120 / 125 ms | 0 | 0 |
| `bench --case change-copies --rounds 6` | 72 | 3.7 / 5.5 s | 114 / 121 / 121 ms | 0 | 0 |

The first run had one needless takeover. An apply takes about 0.2 s of CPU in the command, and about as much in a line's seven nodes together.
Sixty lines did not fit on that machine: writes timed out before the first apply, and the run gave up after 240 with 90 cycles lost and a clean audit. [A quiet machine has since run them](sixty-lines-with-everything.md#an-apply-deposed-the-holder).

The first cycle of a revision was about 6 ms late, because the holder then worked out how each gateway's state is carried. Doing that when the revision arrives made this cycle punctual, but
it is the same thread, and an earlier cycle was then sometimes later still (p90 119 ms against 112, in one run of 30 applies each). It was taken out again. Another thread has cured it.

## Found by trying it on every kind of line

- No line that served OPC UA could take a revision. A field was left out when empty, which suits JSON, and the same type had found its way into a revision's binary form.
- A revision that was given to a second copy just as it arrived there by itself was refused as a rival of itself.
- A node that lost its disk before the first apply started from the line's file, which the engineer had meanwhile edited. Revision 1 is now kept beside the node's key too,
  except where that directory is a read-only share.
