# What a strict judge found in pairs

The simulator's judge let a pair start approximately whenever it said so. It now works out from the faults alone whether the promise allows that (`judge/pairs.rs`), and 400 paired seeds run with the tests.
Its first version accused 169 of 3,000 seeds, many by its own mistakes: a token's start is no election, a cut still hides a gateway just after it has healed, and a start lasts until the copy serves.

**The promise was too narrow in three places, and its text was changed.** One restarted voter, and not only most, has forgotten when it last signed for an unheard gateway. One that takes the ceiling cannot say that no rival was elected, so the holder's own election counts as a takeover. And the voters know nothing of any token's leases. Each needs a gateway to be unheard or restarted as well.

These were the product's, each found by the seed that is named.

| Seed | What happened | Cure |
|--:|---|---|
| 190, 2712 | The writer failed or was fenced between its first command and its next scan. A receipt had confirmed the command, but only scans counted | A switch takes the writer's last word, under any fence |
| 32, 150 | The spare's scan was from before it first heard the holder, and its report cast doubt on the state | The newest report is used |
| 55 | An approximate start was decided while one gateway could not obey the epoch, and kept in the next, which it could | It is decided again |
| 92 | The holder dropped its state at its own election, to fetch it again, and the writer then froze | It is set aside until the fetch has ended |
| 394 | **No output for over 2 s.** A deep queue went on giving up a starting copy's old questions, and each answer barred the claims under way | A question that a later one has overtaken is ignored |

## A flapping link slowed a switch

Cuts that followed the writers from machine to machine cost up to 800 ms. We had guessed that the link learned patience from them. It stayed at 60 ms throughout.

| Cause | Change | Longest gap of the story's six seeds, ms |
|---|---|---|
| With no able spare, permits lasted 500 ms more, and the spare then came back | On a quiet network they are always short | Waits of up to 472 ms went; 800 remained |
| A spare that was scanning already was asked nothing, so it could not witness the writer's silence | It is asked | 210 |
| A repeated command put off the question to a writer whose scan was missing | Only new ones do | Another seed: 188, then 164 |
| That question waited until the spare was known to be able | It is always asked | Under 200, with 17 draws |

## The simulator's devices

The rule that a command which was cut short brings another scan has moved from `node` to `line`, so the simulator runs it too.
A simulated command reaches all of a device's registers at one instant, so a fence cannot tear it. That a real one is finished is still tested only over Modbus.

In 11,000 simulated switches during doses, none ran twice, and none that was short or long was `done`. 410 were done.

**Seed 351: the judge asked too much.** A writer was cut off 38 ms before an approximate first step reached it. It obeyed, and 0.7 s later its partner started approximately again, with the alarm.
The holder hears the same if that step never arrives, and then the partner owes the alarm. So the judge allows a second start, but only at the partner, straight after the first, and if a fault hid the writer as it obeyed.
`a_partner_announces_an_approximate_start_that_the_writer_may_never_have_made` places both histories. To go on from the unconfirmed step, and announce that, would save one step and no alarm. It was not built.

**Seed 366: a straggler ended the holder's state.** In the 25 ms of a switch came a beacon of the old writer's from two lives before, over 4 s late. It doubted every epoch, so the holder dropped its state, and the partner started approximately.
A paired gateway's doubts now count only once it is ready. A straggler from a life that was ready and in doubt could still do this, since lives have no order. That is read from the code, and has not been seen.
The first guess was that the beacon had only displaced a receipt. Remembering that did not mend the seed.

## Two more, among seeds 1600 to 2199

These were the known issue `a-pair-can-start-approximately`. Each now has a story in `pairs/memory.rs`, which failed before its cure.

**Seed 2164 was that other straggler.** A deep queue gave up beacons of the writer's last life, which had been ready and in doubt, 4 s late. One came between the writer's freezing and the switch.
Lives have no order, but fences do: a doubt now counts only from a report whose fence has reached the state's epoch. A later life shows its doubt again under the fence that drives it. Single gateways share the rule.

**Seed 2075: the start was made 5 ms before the election that would have made it exact.** The spare had only ever run under a token, and got its floor just above the returning majority's first epoch.
[The holder waits for no such gateway](four-storms-on-paired-lines.md), though this one could vouch for the writer's state.

| Cure | Verdict |
|---|---|
| Believe the spare's report without a fence | Unsound: a survivor can still switch to it |
| Choose no writer until the next epoch | A holder that nobody has obeyed lets the others stand first, so by the code this brings back the old half second |
| Choose the writer and send it heartbeats, but put off its first step | Built. The next election follows at once, and decides again. It waits at most 0.5 s, and only for a partner that has been driven, or is older than the state |

Seed 1446 failed in one of these ways or another on an earlier build, and was never traced.

## Fresh seeds

Of seeds 10,000 to 13,499, five failed. The first three were also run without those cures, and failed there too.

| Seed | What happened |
|--:|---|
| 10776 | The judge of G10 charged a spare that was dismissed and called again with the age of its partner's steps. It now measures from the command's own scan |
| 11039 | A reseed's token was below an era that every disk had lost, which is the limit `a-token-can-be-below-a-forgotten-era` |
| 12873 | As seed 351: the holder gave up a writer that had not confirmed the line's approximate start, and the partner made another 38 ms later. Here it was a congested network that hid the writer. The judge allowed for that only on a severe one, and [was mended later](two-false-alarms-on-paired-lines.md) |
| 13380 | The holder alone had the state, and dropped it because a voter had promised a rival's epoch, which never had a lease. Only a lease now counts, as it does for a bequest. The story is `a_rivals_vain_claim_does_not_cost_the_holder_its_state` |
| 13447 | Two copies showed a sensor with no version after one with a version, when both gateways of its pair had each restarted twice in under 2 s. It was not traced |
