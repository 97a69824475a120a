# Weighing failure detection

*Partly replaced by [the table of links](one-table-of-links.md): the detector that it weighed.*

## The problem

Failure detection had grown by one rule for each late takeover, with its figures as bare multipliers in nine files. Nobody could say which rules still mattered. So we [wrote down its model](../../docs/failure-detection.md),
named each figure once, and removed each rule in turn. We changed no figure.

## The method

`survey_of_detection` runs the simulator on lines of three to five copies, with failures and with nuisances that should move nothing. A scratch build had a switch for each of 40 rules.
Every rule first got 60 samples of each row, the stories about takeovers, and the seeds that have ever failed. Doubtful ones then got up to 4,000 samples of the rows where they could matter.
Twelve that the survey hardly provokes were removed together for 12,000 random seeds.

A gap here counts from the fault, in ms. *Tail* is the mean of the worst twentieth, and *late* is over 2 s. A nuisance sample is ten seconds. Time is simulated, so the shared machine does not matter.
Two sets of 2,000 samples differed by 3 ms in the tail; at 60 samples, 100 ms is chance. Counts of takeovers vary by about their square root.
This was before control's state travelled with its commands, so a takeover's first command was a hold, and a quiet network's gap moved only in whole cycles.

## What it found first

When the holder lost one gateway and the next copy lost another, **51 of 60 takeovers were late** (mean 2,064). That copy had asked for pre-votes early, while it still counted the lost gateway as its own. It won, could not fence that gateway, and waited out the lease.
It did ask afresh, but only if it had lost *every* gateway that the holder still served. Now it asks afresh on losing any: mean 989, tail 1,083, none late in 300. The cure was to delete a condition.

## The table

| Rule removed | With it, and without | |
|---|---|---|
| **The survey notices** | | |
| Ask for pre-votes one complaint early | tail of a kill, busy 308, 378; congested 916, 1,042 (60 samples) | kept |
| Repeat questions at a third of the timeout | tail of a kill, lossy 327, 381 (500) | kept |
| Complain when the lease is nearly out | tail, cut from peers 745, 1,034 (60) | kept |
| Act seven timeouts before a grant ends | tail, one gateway dying 1,731, 1,932 (60) | kept |
| Leave a takeover to its claimant | late, one dying 0, 24 (60) | kept |
| Do not quote a deaf gateway afresh | late, one deaf 0, 36 (60) | kept |
| A candidate must be heard by its gateways | needless, beside a deaf gateway 0, 541 (60) | kept |
| Passing losses do not count beside a lost gateway | the same 0, 297 (60) | kept |
| Nudge the holder between complaints | needless, congested 4, 14; lapses 0, 2 (2,500) | kept |
| Renew twice as often on a slow network | lapses, congested 0, 3 (2,500) | kept |
| Learn faster from two late responses | needless at congestion's onset 14, 34 (1,500) | kept |
| Tell every copy when complaints end | the same 14, 23; and 40 if three more of these rules go too | kept |
| Six complaints with fewer than four gateways | the same, on two gateways 25, 43 (1,500) | kept |
| Four complaints on a quiet network | needless, after a stall of 40 to 60 ms 0, 3 (60) | kept |
| **Only a story notices** | | |
| Doubts to siblings; turns; a second turn after proof; passing over the absent; the holder wins a tie; asking afresh; patience under `wait` | each breaks at least one | kept |
| At most ten repeats; slower questions when overdue | a swamped network stays swamped | kept |
| **Only a random seed notices** | | |
| No pre-vote against an epoch that is already replaced; no first quote of a silent gateway | one more seed of 12,000 fails for each | kept |
| **Nothing here notices** | | |
| Renew at once on hearing a gateway again | needless 43, 40 beside a deaf gateway (4,000); congested 4, 0, and no lapse either way (2,500) | **deleted**, and [later needed](a-hundred-thousand-seeds.md) |
| Give up a term that no gateway has obeyed for two leases | no row, story or seed | **deleted** |
| A holder that is outranked waits two timeouts | the same | **deleted** |
| Two lost gateways need half the time | tail 1,268, 1,300; but the mean 921, 1,032 (1,000) | kept, for the mean |
| Doubt only at the second repeat, on a noisy network | lease messages a second, congested 305, 322 | kept, for the traffic |
| One late response counts for two timeouts at most | needless at the onset 14, **5**; gaps the same | kept: it buys part of a cycle on a quiet network, which this run could not see |
| Repeat two requests for a first lease | tail, one dying 1,757, 1,748 (2,000) | kept: [it once halved the late ones](when-a-holder-loses-some-gateways.md), at rates too low for these samples |
| Fence only when a lease will follow | the same 1,757, 1,751 | kept: it serves the gateways that are still driven, and the survey looks at the worst |
| A voter's own reach, and its end when overdue; no lesser copy just after signing; giving up an unheard fence; three rules against stragglers | no row, story or seed | kept: most mended a seed that broke G4, some near 100,000, and 12,000 cannot clear them |

## What we got wrong

We expected to delete a third of the rules. But most of those that the gap does not notice hold down needless takeovers or lapses, at rates that take line-hours to see. They also cover for each other:
with eight of the doubtful ones removed at once, the onset's needless takeovers went from 3 to 33 in 300. A smaller detector will take another design, and not more pruning.

| | Before | After |
|---|--:|--:|
| Lines in `detector`, `campaign`, `succession`, `voter`, `quoting`, `term` and `pulse` | 1,417 | 1,419 |
| Lines in `figures.rs` | | 121 |
| Figures | 8 named, and about 35 bare multipliers | 27 constants and 7 short functions, in one file |

The figures for a copy's start, and for being out of touch with the points, are not failure detection, and stay where they are used.
