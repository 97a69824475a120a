# One simulator

There were three: the simulator, a stage for the lease plane with a point plane that always obliged, and a harness for the point
plane whose tests played the lease plane by hand. Each had its own network. None lost a large message as the real transport does
while a takeover depended on it, so one recipe could stop control for 70 s on real processes with every test green.

Now the simulator has datagrams, a queue and devices, and tells the other two's stories with both planes running.
[The guide](../../checks/sim/README.md) says what it does. Figures here were taken on a machine shared with other builds.

## What the harnesses had hidden

**The usual takeover lost a cycle.** Six stories said that a takeover or a handover leaves a gap under 200 ms (one 180, one 110). The
stage answered a successor's request for the setpoints within the same step. With a real point plane all six measure exactly 200 ms
between computed commands. They were the first thing to fail. [Commands that computed nothing](commands-that-computed-nothing.md) has the rest.

**A takeover could take over 2 s on a healthy network.** The stage ran every node in lockstep, on whole milliseconds. With 0.2 ms of jitter, this story broke:
the holder A loses gateway G2, and B loses G1, so C should take the line. But B asked for backing while it still counted G1 as in reach, was backed for
reaching two gateways, and was elected a moment later reaching one. It could not fence G1, so it waited out a lease, and then C replaced it.
A candidate now asks afresh if its reach shrinks to gateways that complain (`lease/src/copy/campaign.rs`).

| 1,000 runs each | Before: p50, p99, worst, over 2 s | After |
|---|---|---|
| Those two cuts, healthy network | 1,000, 2,001, 2,101 ms, **82** | 999, 1,000, 1,000 ms, **0** |
| The holder and a gateway die together | 1,377, 1,500, 1,500 ms, 0 | the same |
| The holder dies, congested | 733, 1,215, 1,343 ms, 0 | the same |
| Gateways are lost and one dies, saturated | 1,609, 1,803, 1,957 ms, 0 | the same |
| The same, just as the network saturates | 1,565, 1,740, 2,054 ms, 1 | the same |

We did not try asking afresh on every loss of reach. From the code, it would make a takeover in which a gateway dies wait for the old holder's last renewal to age.
The last row is [known](votes-ahead-of-the-fence.md#what-remains), and worse than any network on which output is promised. Its story runs 400 seeds, so any change
to what is sent may turn it red.

**Which copy succeeds was an accident of lockstep** too, where a line waits out the lease: with jitter, C sometimes goes before B. Nothing promises B. Stories that
name the successor keep their old network, exactly 1 ms for every message.

**Large batches.** On the code that resent a message whole, seed 5403 of 6,000 left a copy unable to catch up on a bad network, with 5,000 points fetched. After
messages went in pieces, 6,000 seeds had no failure that they did not also have without hazards, except 1189, which came with noise and flapping alone and with named networks alone.
The others were 363, 1142, 2301, 3852, 4153, 4673 and 4786. All broke G4, and had passed while a command that computed nothing counted. In the three that we read,
successors waited for a stalled or cut point plane.

Flapping devices broke nothing that the seeds can see. That a reconnection restarts timers shows only against a controller that never failed.

## Choices

- **Fragments are counted, not sealed.** Running the real `Endpoint` would bring key agreement and a cipher into every seed. The simulator measures each message's
  encoding and cuts it by the same rule, and a test holds that rule against a real endpoint's datagrams. It keeps the limit of eight incomplete messages.
  It still duplicates small messages, which the real transport would filter.
- **The congested queue is the plant's.** A queue of 1.25 times one line's traffic would be far harsher than one that 60 lines share, since a line's scans come in bursts.
  So the other 59 are a steady load. That cannot show a collapse in which all lines retry at once: the drills do.
- **Hazards have their own dice.** With none, 60 of the 61 recorded seeds gave the same trace as before the network changed. Later changes to the protocols, and the next
  item, have moved them all the same. They are run with and without hazards.
- **A quiet message lies unread** until something wakes the thread, as in the daemon. It used to arrive up to 100 ms late, which is neither what happens nor what the point plane's tests assumed.
- **Every point after every step.** The point harness's checks moved to `judge/scrutiny.rs`. On all small seeds they took 6,000 seeds from 21 to 38 s on six threads and found
  nothing, so one seed in four has them.

## Two tests that were replaced after failing

Both drew their luck from the same dice as everything else, and failed when other messages shifted the draws. Neither failure was new.

| Test | Why it was wrong | Now |
|---|---|---|
| `a_deaf_gateway_on_a_bad_network_does_not_move_the_line` | The line moves in 3 of 1,000 seeds, on the old stage and here alike. In all three here, a gateway that does hear had gone over 780 ms without a command, which is the stated reason to move | 100 seeds for 10. An election is allowed only just after such a gateway went 700 ms without |
| `a_bad_network_alone_neither_moves_the_line_nor_ends_its_lease` | Congestion moved the line 5 times in 1,200 minutes, [as it always has](takeover-by-fence.md#three-doubts-about-congestion). So "never in 15 minutes" fails 6% of draws, and passes half of them at eleven times that rate | Busy: as before. Congested: 300 minutes, no lapse, at most 5 elections |

## Are they as strict?

We kept both harnesses beside their stories for a while, and removed [safety rules](../../checks/sim/README.md#removed-rules) one at a time: 52 of the 61, for lack of time, and without the
stories of bad networks. Wherever an old test failed, we looked for its successor among the new failures. Reading had found none of these:

| Removed | What the first translation missed | Mended by |
|---|---|---|
| `stamp-of-this-boot` | Both tests. A simulated process's clock starts at zero, so an old stamp lay in its future and was refused for that reason | waiting until the new life's clock has passed the stamp |
| `start-from-readback` | Three tests. The valve stood where the line's file would start it, so starting from the file moved nothing | starting it at 37 |
| `sync-before-counting-oneself` | The dense runs | twice the seeds, and a copy's restart ends its disk's faults, as it used to |

Two old tests still fail where their successors do not, and other stories catch both rules. Without `store-syncs`, `a_survivor_that_never_caught_up…` failed because a
bystander's disk happened to tear. Without `write-back-before-serving`, `a_provisional_copy_steps_back…` failed, and we did not find out why its successor passes.

## Where each test went

Stories are in `checks/sim/tests/simulation/stories`. Every test keeps its name, limits and numbers of seeds unless it is listed.

What differs for all of them: both planes run; time is continuous; a cut also loses what is in flight; a wiped disk loses its points as well as its epoch; and the story ends
with the audit. The stage's own check, that no gateway anywhere obeys an older epoch after a newer, is made at the end of every story, with no excuses.
The tank has three actuators for two, a dose is 100% for 80, and a written value is its call's number.

### From the lease plane's stage

| Old file | New file | Test | What differs |
|---|---|---|---|
| `takeovers.rs` | `holders.rs` | `a_holder_that_wakes_…` (two) | The holder is stopped in mid-step with both commands made |
| | | `a_new_holder_holds_the_outputs…`, `holders_that_never_learn…` | The standbys' point threads are stalled. The flow changes, in place of the setpoint. The second asks no audit, which would rightly find no output |
| | | `a_holder_whose_points_are_out_of_touch…`, `a_holder_that_is_back_in_touch…` | Real cuts, on five copies, since of three no one alone can be in touch. The second waits 5 s for 3, as the points first have to notice |
| | | `a_handover_at_any_moment…` | A refused order is not seen as such, but as the wrong holder |
| `restarts.rs` | `returning.rs` | `an_empty_disk_never_counts…` | With the whole disk lost, and with only the ceiling |
| | | `an_old_ceiling_stays_off_the_disk…`, `a_copy_whose_old_ceiling_was_removed…` | A real backup. The first told a running holder that its disk was old, which cannot happen: that half is now `a_copy_that_is_certain_of_the_newest_epoch_replaces_an_old_ceiling_at_once` |
| `tokens.rs` | `outages.rs` | `a_token_does_not_cover_a_second_outage` | Renamed `a_token_that_was_kept_for_a_second_outage_is_refused`, as the name was taken |
| | | `a_survivor_drives_until…` | Asks the points whether they stopped surviving, and not whether they were told to |
| `actions.rs` | `pumps.rs` | all | A client asks, and is told the outcome. Outcomes are lost on the way, so that a holder repeats its order |
| | | `a_gateway_that_has_restarted_says_unknown…` | Now `…restarted_without_its_log_says…`: with its log it knows |
| `devices.rs` | `devices.rs` | all that find or lose a device | The news comes with the next scan, as in the daemon, so the check comes up to 100 ms later. Valve and pump are on two devices |
| | | `control_goes_on_from_where…` | Also with a command that is held up until after the device is found, in 100 phases |
| | | `a_dose_that_an_interlock_cuts_short…` | A real interlock, in place of a forged command |
| | | `a_device_that_missed_the_safe_state_keeps_it…` | The device really stays where it was until it returns |
| `chronicles.rs` | the same | | |
| `bad_networks.rs` | the same | all | Gaps count computed commands with a real point plane, and each gateway has a loop. The dice are others, so a seed is another run. See the two above |

### From the point plane's harness

Cuts are on the point plane alone, every message takes 100 µs, and a client's call takes 100 µs more. The checks after every step run where they did, on small lines. They are
excused once more disks are lost than the guarantees allow, where they used to be only after a reseed. An answer within 2 s is required of each write that a story waits for, and of all in the dense runs.

| Old file | New file | Test | What differs |
|---|---|---|---|
| `writes.rs` | `writes.rs` | `a_write_left_pending…` | The writer is C, so that its death causes no election and no refresh |
| | `settings.rs` | the two of a refresh, the two of control's saves | The same, and the request is slipped in beside the real driver's |
| | `pulls.rs` | `the_largest_batch…` | At most 51 datagrams, for under 60,000 bytes. The first and last points are watched every 50 µs, and all are checked when either changes |
| | | the two of a pull cut short | Assert that pieces really were on their way |
| `actions.rs` | `ledger.rs` | all | The gateways are made deaf to keep an action pending, and give the outcome themselves |
| `catching_up.rs` | the same | `without_a_limit…` | One datagram for each message (1,172 bytes), for at most 1,100 |
| `lost_disks.rs` | the same | `a_provisional_copy_steps_back…` | The restarted gateway has an empty disk, so that it knows nothing |
| `survivor.rs` | `unsaved.rs` | all | Real tokens, given 2 s after the cut, and ended by a real majority, within 5 s |
| | | `a_survivor_that_never_caught_up…`, `a_disk_that_hangs…` | Both gateways run, since a token needs them. The first checks the valve, in place of a notice |
| `store.rs` | `point_files.rs` | six that need a running line | `values_follow_their_names…` carries the files to a new line, which no audit judges |
| | `crates/points/tests/store.rs` | two of a real file | |
| `random_faults.rs` | `dense_faults.rs` | | The same mix of faults, on both planes. Holders and survivors are real, so there are never two at once and fewer writes go to a survivor (289 for 762 in 159 seeds, beside 7,565 saved for 7,105). So it runs 300 seeds for 150. Stragglers take 6 s for 5, and so does the calm. The nine recorded seeds are other runs now |
