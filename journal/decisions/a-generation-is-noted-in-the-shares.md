# A generation is noted in the shares

**Choice.** This design was built, and undone before any release. Tokens stay in their era, as in 0.2.0. [How it failed](#how-it-failed) and [what to try next](#what-to-try-next) come last. The sections before them tell it as it was built.

## The design

A token opens a generation unless it covers every gateway and each has been driven since it started. The arbiter notes that generation in `lines/LINE/floor`, in the plant and in every share, before anybody has the token.
A starting gateway's [floor](floors.md) is above the note. No gateway waits, and no message changed. This replaces rules 3, 4 and 7 of floors, and the two limits of [unaided starts](what-unaided-starts-cost.md).

## The problem

An epoch could fall at a gateway in two ways: a token below an era that a disk had forgotten, and a majority below a generation that a second lost disk had hidden.
The simulator kept its storms away from both, and the model excused them. A token that left a gateway out could also be below an epoch that a rack had seen, which then refused every write.

The proof that one order must fall is sound, but it assumes that the gateway reads the same bytes at both starts. It has a third source beside its data and its log: its share, which a person brings to every new host.

## Options

| Option | Closes | Costs |
|---|---|---|
| Tokens stay in their era, as before | majorities, mostly | A token falls after one image, or one empty disk beside a sibling that was away |
| A gateway that cannot vouch for its disk waits for every copy or for [a pass](admitting-a-gateway.md) | all but an image with no sign | A person and a new step whenever a machine with the only gateway is replaced, token or no token. A seal, to see that a disk is old. New messages |
| **The note travels with the share** | every empty or old disk, even with no sign | The share must be the present one |
| A gateway refuses a generation until its share has the note | the same, with no trust in a person | A copy to every host in the middle of an outage, before any output |
| Epochs from the date | all | G1 would rest on clocks |

The waits were judged on paper, and by what they cost in release 0.1.0. Either would darken a line in ordinary repairs, to keep a number from falling where no two copies drive at once.

## The model

`eras` now checks with no excuse that no epoch falls, and that a token is above all that any gateway has obeyed. Each start may have any disk, and an old share or the present one.
It holds in 472,247 states with one gateway and two tokens, and in the other bounds too. It breaks in 5 steps if an undriven gateway opens no generation, in 3 if one that is left out opens none, and in 8 without the note.

**What remains,** in 8 steps: the disk *and* the share both lack the generation, and the majority has not heard of it. The product also needs the log to be gone, and the survivor and every sibling to be out of reach or to have forgotten.
An image of a whole machine is such a case. So is an emptied disk on a host that kept its old share, which a wait could catch. `nobody_can_tell_whether_a_token_or_a_majority_came_first_at_a_gateway_whose_share_goes_back_too` tells both histories.
For a host with an old share this trades one order for the other: a token after a blackout used to stay in its era, and needed no note.

Two rules stopped mattering to G1, since every token is now above all. A starting copy need not add its ceiling to the word of a gateway that only a token has driven, so that code is gone. A reseed still opens a generation, but no check needs it to.

Old shares made the search of two gateways with a restart ten times as large, so it moved to the release check, with one new era where that had two. With its excuses deleted, the simulator passed seeds 0 to 2,499.

## What was wrong at first

- The model's first excuse looked at one restart. It fell in 10 steps, by an empty disk with the present share and then an old share. It now asks what the gateway still knows.
- The note cannot be a fence, nor count as a token that was obeyed. Its token may never have been used, so a lower one may be driving, and control's state may be exact.

## Cost

- A majority follows a generation only once its log has saved a ceiling there. So after a token for a rebooted machine beside a dead copy, the restarted copy's lent vote no longer gives 30 s more of output. A second token does.
  To let voters sign just above a token with no ceiling would let a blackout hide those epochs, so it was not built.
- A token that is signed and never used takes the line to its generation at the next start of a gateway. That election waits for one saved entry.

## How it failed

An outside test ran it on real processes. Release 0.2.0 was sound in the first four cases.

| Case | Result |
|---|---|
| [A pair's gateway is off during a token, and its partner then dies](../bugs/a-partner-that-was-off-is-refused-by-the-rack.md) | The rack refuses the majority, with no disk lost |
| [The grant is made where the key is kept](../bugs/a-grant-from-the-safe-notes-no-share.md) | No share has the note, and an epoch falls after one lost disk |
| [The arbiter's folder is read-only](../bugs/a-read-only-folder-refuses-every-token.md) | No token after a blackout |
| A token bridges a reboot beside a dead copy | The line is dark after it. `a_majority_follows_the_token_that_bridged_a_machines_reboot_beside_a_dead_copy` forbade that, and had been rewritten to require it |
| A line from a backup has one token, and is remade within six hours | The rack refuses it |

The mistake was to make generations common, and to rest their safety on a file that a person carries. Before, a generation took gateways that were all blank. Now any blackout opened one, and hosts are hardest to reach just then.

The checks hid it. The simulator gave the note to every host at the moment of signing, even to a dead one. The model did have old shares, but excused them as a rare limit, when an old share is what every host has after a grant. It also has no device that two gateways share.
The story that failed was right, and was taken for a cost.

## Why it was not mended

A warning in place of the refusal mends the third case, and a command that carries the note mends the second. Nothing takes a file to a host that is off.
Left-out gateways could go back to the old rule, but the dark line would stay, and so would the fall after one lost disk on a host with its old share.
The old limits need a restored image, two lost disks, or a left-out gateway that is an era ahead. So they are the smaller harm.

The stories, the model's rules and the judge are as they were. Three parts need none of this, and stay: [the refusal of a survivor on an old revision](../bugs/a-survivor-drives-a-forgotten-revision.md), the larger searches of the log and the ceiling, and [a remade line's floor](../bugs/a-remade-line-is-refused-by-its-rack.md), which is in each share before any host gets one.

## What to try next

A pass, which a review of the design proposed. It has not been modelled. Where a missing note let a gateway go on in ignorance, a missing pass makes it wait and say so.

1. A gateway whose disk is empty or visibly old obeys a majority only after every copy has answered with its memory whole, or with the arbiter's pass. The pass is signed for that life of the gateway, names the last token's epoch, and travels as a token does.
2. A token opens a generation only for such a gateway. A plain reboot, a blackout and a left-out gateway keep their era, so they need nobody.

The first rule should close `a-second-lost-disk-hides-a-generation`, and the second the visible part of `a-token-can-be-below-a-forgotten-era`. An image with no sign would remain, and so would a left-out gateway that is an era ahead. It costs a person's step when a machine with a copy and a gateway is replaced.

First give `eras` a device behind a pair, and let the simulator bring a paper only to a host that is up and in reach. Keep the five cases above as stories, and change none to fit.
