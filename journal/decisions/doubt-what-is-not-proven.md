# Doubt what is not proven

**Choice.** A state is exact if the order of events proves it, or if two witnesses of different kinds agree. Only a restarted partner's age still counts alone.

## The problem

Three stories had control going on from an old state with no alarm. In each, one kind of evidence was believed by itself: the copies' clocks, a sibling's [alibi](evidence-for-an-exact-state.md), or a restarted node's age.

## The rule

| Evidence | It also needs |
|---|---|
| Every copy has run throughout | Nothing |
| No later lease quotes the partner | Nothing. A restarted voter speaks only for the leases after the first that it signs |
| The holder and a majority saw the gateway driven within 1.6 s | Its log's last command is as young, by its own machine's clock |
| A sibling's alibi | The gateway's disk or log has the alibi's epoch, or the copies saw it within 1.6 s |
| A restarted partner's age | No voter names a later lease for another life of it, as before |
| A restarted voter's age | It no longer counts, except from a voter of protocol 14 |

`vouching` now holds with both copies' clocks stopped, if a restore takes 1.2 s. `inheritance`, which has no clocks, holds with a restarted voter that speaks again. Each fails without its new rule.
The alibi's row has no model, since it only takes evidence away. The simulator's judge never excused an old state. The stories of these limits had not asked it, and those with a pause now do.

## Options

Three stricter rules were built, and the simulator refused each.

| Rule | Needless approximate starts |
|---|---|
| No alibi counts for an empty disk | A gateway that was back at once, beside a dead copy |
| No partner's age counts | A second one after a token |
| It counts only around a token, as far as the holder has heard that life | In 6 of 500 paired storms. A partner that has just got its floor has been in no epoch, and the copies had mostly restarted or been cut off |

These were weighed by reading.

| Option | Why not |
|---|---|
| A second copy of the fence, off the data's volume | A new file, which may be rolled back too. The log's age needs none, and errs toward the alarm |
| No alibi counts | Each plain reboot of a machine with a copy and a gateway would stop pumps |
| A restarted voter is in doubt for ever | It was the reason for the clock. But one signature bounds all that it has forgotten, and sooner than the clock's 1.1 s |

## The cost

These starts are now approximate, and were exact:

- A gateway is off for over a second, and loses its disk and its log, while a copy is away or has restarted, as when a machine with both is replaced.
- A gateway whose log cannot be written restarts while a copy is away, and no sibling has an alibi.
- A pair's takeover needs a voter that has signed nothing since it restarted, and the partner is unheard or has just restarted.

## What remains

An image of a gateway's disk and log agrees with a sibling that was falsely called isolated. So does an empty disk, if the sibling and a whole majority were all paused with their clocks. Both are what is left of `a-token-leaves-no-trace`.
A note in the gateway's share caught some of these too, until [that design was undone](a-generation-is-noted-in-the-shares.md).
`a-restart-and-a-fast-clock-hide-a-switch` stays for the partner's clock: that gateway and the voters must all have forgotten the switch.
