# Every gateway takes a floor

**Choice.** A starting gateway asks a majority of copies what they have promised, and obeys a majority only from the next era on, whatever its disk holds.
Tokens stay at the top of an era that a majority has won. This replaces [the arbiter's pass](admitting-a-gateway.md), and [the seal, the fence's second copy and most generations](../bugs/an-image-can-hide-a-generation.md).

## The problem

A gateway that rebooted beside a dead copy stayed dark until a person ran `baton arbiter admit`. So did a lone one with a new disk, if any copy had restarted. These were the largest output gaps left.
The cause was one decision: a token for a gateway that had just started, or that left one out, opened a *generation*, above every era. No majority can get above that without hearing of it.
So a gateway had to prove that its disk was no image, or wait for everybody who might remember. That took four ways to start, two files and eight kinds of answer, and an epoch could still fall in two known ways.

No design has both. A gateway that starts from one image and hears either a majority or a survivor cannot tell which came first, so one order must fall or wait.
The old rule kept a token from ever falling, and made majorities wait. The new one keeps majorities from falling or waiting, and lets a token fall in the rare case below.

## The rules

1. **The floor.** From its start a gateway asks every copy. An answer is signed, names this life, and gives what that voter had promised at some time in it. The floor is the start of the era after the highest answer of a majority, and after the gateway's own fence.
   If that majority has promised nothing, the line is new and there is no floor. A copy that has answered passes the question on to those that have not, and their answers back. On a provisional line a starting copy answers from its ceiling.
2. **A floor is no fence,** and nor is a bare promise. It binds majorities only. A fence rises only on a majority's certificate or a token.
3. **A token takes the highest era** in its gateways' fences, those that its survivor has heard, and the arbiter's last token, unless that one's generation is above them all and a gateway has been driven since it started. It names its gateways' lives, and needs no floor. A gateway saves it before it co-signs, and saves each new era without making a command wait.
4. **Only if no era is known, or the era's 256 tokens are used, does a token open a generation.** The arbiter warns of both.
5. **A reseed** leaves its token in the era. Reseeded copies take the start of a new generation as promised.
6. **A fence that opens an era is dated,** by a stamp of the gateway's from before a majority last spoke for it. It expires as a lease does, and the gateway's word to a starting copy bars it as it bars a lease.
7. **That word is enough only from a gateway that has obeyed a majority** in this life. If only a token has driven it, the copy takes its own ceiling too. A copy that has taken it answers gateways like any other.
8. **Every start waits for a survivor** that the last life may have signed for: until a lease shows every sibling fenced, or its holder has known a stamp of this life for a lease. The question of rule 1 carries a stamp, so this wait runs during the silence. It is waived if every copy answers as a voter that knows the gateway's past, and of no token.
9. **The holder stands again** for a floor only when every grant that stands can be released by a fence. Standbys leave such gateways to it meanwhile. While any gateway is driven, a voter answers only when its ceiling has room for that era and a whole one after it.
10. What siblings and copies remember decides only whether the holder's last state is exact.

## The model

`eras` has tokens, reseeds, lost and old disks, copies that restart and stand in, and no clock. 15 rules are removed in turn, and [each breaks it](../../checks/modelcheck/README.md#what-each-rule-prevents).
`token` lost its starting rules, twelve of eighteen, and went from 3.5 million states to 0.4. Rule 9 and the relay bear only on speed, and have stories in the simulator instead.

**The price,** each shown by the model:

| What must all happen | What falls |
|---|---|
| A gateway's disk lacks its last era, and a token is granted in which nobody who takes part knows that era | that token's epoch |
| A token opens a generation, by rule 4; a gateway then loses its disk again before a majority hears of it | the majority's |
| The arbiter loses its records, and a gateway its disk | a token's, or a reseeded majority's |
| A running gateway's memory goes back | any |

Two more have stories. Control's state can pass for exact where the seal used to make a gateway wait or doubt: when every node that knew of a token has forgotten it.
An approximate start in all such cases would trip motors after each power cut to a cabinet beside a dead copy, which looks the same and is far commoner.

A token also no longer orders a gateway that it leaves out: that one may have obeyed a later era, alone. It is isolated, so no actuator sees both.

## What was weighed, and what was wrong

- **"No token ever opens a generation"** was the plan. But a token for gateways that are all known to be blank then falls *for certain*, after one lost disk, where the last release did not. With rule 4 it takes a second loss.
- **"A stand-in answers no gateway"** was the plan, in place of rules 6 and 7. But a copy that has caught up also learns from the gateways, and may be half of the only majority for weeks. And its answers to restarting copies pass its ignorance on.
  To have it name its ceiling makes the next gateway wait for two disks, which an earlier round built and took out. To open an era only on a lease's certificate costs every blackout a round trip.
  Without rule 6 the model falls in 9 steps: a claim wins an era, a backer restarts and takes the gateways' word, and the claim's fence arrives afterwards.
- **The model found a case that nobody had planned for,** in 19 steps. Most disks are lost twice under one reseed token, and a fence from between the losses arrives last. That is why a dated fence also expires. This one case rests on clocks.
- **Asking after the silence,** as before, makes gateways that start together chase each other: each election gives the next a higher floor. The silence is needed only for what the last life signed, not for what it obeyed.
  Asked at once, all that start within 1.5 s share an era, and eras open at most once a silence with no limiter.
- The first form of the model kept a set of backed eras for each gateway, and ran out of memory. One era in flight is enough.

## What building it showed

- **Standbys spoiled the holder's patience.** While the holder let a dead gateway's grant run out, a standby took the waiting gateway for lost, fenced, and cost the others a cycle: a gap of 200 ms. So standbys make the same calculation.
- **A new life can show a lower fence than the last,** now that nothing but a certificate raises it. The detector took the last life's late reports for the newer, and a seed was dark for 2,015 ms. It now compares floors too.
- **A floor that comes with the last voter costs a second election.** On a provisional line a seed was 31 ms late. A starting copy's ceiling bounds its old promises as well during its silence as after, so it answers then.
- **Dating a fence by tenures was built, and taken out.** It made rule 6 hold on any clocks, by dropping the date if a backer's tenure had changed since the claim. But tenures change whenever copies start, which is when eras open, so the fence waited for a lease's votes:
  at least a round trip more after each blackout. Without it, the date's expiry and the copy's silence do the job. What is left takes a copy whose clock is over 20% fast and that restarts within an era's election, then a token in that era, then a lost disk.
- The same seed showed that a copy gave up backing a candidate 400 ms after its own silence, though it still waited for a later copy's. It now backs for a lease.
- **A fence below the floor is refused.** Otherwise the holder began a state for a new gateway in the old epoch, and then no longer knew it for new.
- "New line" used to mean an epoch in the first two rounds, which a late gateway's floor would end. Now a majority must say that it has voted since the first election, and never signed for that gateway. That also narrowed `a-snapshot-passes-for-a-new-line`.
- `baton arbiter admit` stays as a hidden command that only waits, since the last release's runbook has scripts call it.

## What a second reader found

[Four bugs](floors-reviewed.md), all of which 6,000 seeds and the model had missed. Each is fixed, and has a story in `floors.rs`.

- **A token never drove a gateway that had a floor.** The gate let it in, but the survivor withheld its commands, comparing its epoch with the floor. The model has no holder.
- **A line stayed dark after a token had bridged a reboot** beside a dead copy. Rule 7 first refused the word of a gateway that only a token had driven. So the copy waited for the gateway, which waited for a majority.
- **A token that opened a generation, and was never used, took every later one there,** with no warning. One lost disk then let an epoch fall. The arbiter now passes over it, if a driven gateway shows that it was unused.
- **A sibling that a token had left out vouched for a blank gateway's state.** For a blank gateway, only a sibling that has been driven since it started counts now. One that was left out and never restarted [still does](floors-reviewed.md#the-fixes-read-in-turn).

**Four stories that passed before now assert a limit.** One is the order at a gateway that a token leaves out. Three are `an-old-state-passes-for-exact`, where the seal or a survivor's ceiling used to raise a doubt. That is less strict than the last release, so those three are now expected failures, and a known issue.

## Cost

Each start of a gateway uses an era, and an election. On a healthy network its siblings lose no cycle: their longest gap stays under 120 ms, on any disk and at every phase. Otherwise the election costs what a planned handover does: 204 ms at a healthy sibling if another's link takes 200 ms, and 1,232 ms if another has a write that never ends, where both were 100.
Restarts can chain, since each death leaves a grant to wait out. Three gateways restarted 1.2 s apart have gaps of 3,806, 2,606 and 1,600 ms, where they had about 1,800 each. To claim at once should cap the first at 3 s, and stop every healthy sibling for up to half a second. That was not built.
A generation has 8 million eras. But a reply's serial number keeps only 65,536 of them, which a gateway that restarts every 2 s uses in 36 hours. After that, replies to one write are ordered only by the count in control's state.
