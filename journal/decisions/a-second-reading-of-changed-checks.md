# A second reading of the checks that changed

Between `ade148a` and the committed state, two harnesses were folded into the simulator, the streams were replaced and three promises changed. Of 598 tests, 41 names went and 178 bodies changed.
A reader who wrote none of it set each old body beside the new, and read the audit's and the judges' differences. The outside checker was not part of this.

**Eleven checks had lost more than they had to, and have it back.** The product failed only one of them, the survivor's, which is first in the table below.
Drills' scenarios are unchanged but for two new ones. So are the models' bounds, except where a row says so.

## Still weaker

| Check | What it no longer catches | Why |
|---|---|---|
| `a_survivor_does_not_go_below_a_write_that_it_showed_just_before_a_blackout` | A copy shows a setpoint, the power fails, and as a survivor it drives on the one before. That happens if the blackout comes within 200 ms, and not at 300 | [A read no longer waits for the disk](only-saved-values.md). The old value is `last_known`, so no `value` goes back |
| The audit: a restarted survivor may give no `value`, and `unsaved` has no order | A survivor with a sound disk that forgets its own write, in seeds and drills | The same. One story checks it, in ten seeds |
| The audit's `can_learn_the_epoch`, `of_two_gateways_with_one_disk…`, and two stories that call `admit` | A starting gateway that waits while a node is away | [It now waits on purpose](admitting-a-gateway.md), and the audit excuses what the rule requires. **That includes sound disks:** after a blackout, two copies of three with one gateway of two, or two of four, were still dark after 20 s. They need the arbiter |
| The audit's `may_be_unreminded`, and the seeds' `admit_where_needed` | Blank gateways that ask for the arbiter needlessly, just after a copy has started | The first follows the rule, with a lease or two to spare. The second believes the gateway's own account, so only the audit would object |
| The judge's "no setpoint older than one saved before the election" | An old setpoint in a successor's first cycles | A takeover waits for nothing in the point plane. The judge also takes the holder's word for when it is refreshed; a new story bounds that at 200 ms |
| `holders_that_never_learn_the_setpoints…` | A holder that has a state drives on unconfirmed settings for 31 s, not 3 | The same. The limit is 30 s from when it notices, which takes a second |
| Two display stories that have ten times the budget, and one case of a third | At the default, a burst of every sensor converges in 7 s, not 1. A start on a congested network has every sensor in 15 s, not 5. A tenfold flood is up to 6.5 s old | [The budget](the-carousel-reviewed.md#four-tests-at-the-default-rate) is the new promise, and those limits follow from it |
| `sensors_are_current_ten_seconds_after_a_queue_has_gone…`, which is new | 11 s at a round trip of 260 ms and 14 at 340, where the aim is 10 | Its 13 was raised to 14 because other draws take longer. Its own draw still keeps 13 |
| The seeds' `is_owed` | A bare majority that waits after half its gateways have lost their disks | They no longer vouch for an old image. The excuse reads the gateway's own file, so only a story checks that they vouch again |
| `a_successor_keeps_the_line_while…` | One needless election in 300 runs, if it gets no lease | Claims can cross on the wire. Leases are counted exactly |
| `a_deaf_gateway_on_a_bad_network…` | Two moves in 100 runs, each after a hearing gateway was starved | The old "none in 10" was luck. It had no cap on their number, and now has |
| `dense_faults`, and every recorded seed | Two holders or survivors at once, and the very runs that once failed | Holders are real now, and any change to the protocol moves the draws. Two stories still forge a second holder |
| `without_silence_before_learning`, `without_the_survivors_ceiling` | Nothing of the product: each rule is shown to be needed under other faults than before | A newer rule covers the old ones |

One check is stricter than it was and still short of the aim. The audit used to owe nothing beside a restarting copy. It now does, but on an impaired network only after that copy's silence (`restarts_soundly`).
With the holder killed at 300 moments of a standby's restart, the worst gap was 1.66 s on the busy and the lossy network, and a story now holds them to 2 s. **On the congested one, 4 of 300 were late, the worst at 2.11 s.**

## Restored

| Check | What it had lost | Now |
|---|---|---|
| The audit's `settings_may_have_lapsed` | Any fault of the point plane that lasted 25 s excused all of G4, even a gateway's or one standby's | Only if it leaves no majority in touch |
| The audit's `can_fetch_settings` | Any such fault excused a restarted gateway | Only one between copies, and only if the holder changed too (`can_begin`) |
| The judge's bump | It skipped exact takeovers. The reference runs control's own code, so it would share a bump after the safe state | Every takeover: 1%, and what the integral adds in the gap |
| `a_survivor_does_not_go_below…` | It asked for any `last_known`, which the initial value satisfies | It must be what is driven, and after 300 ms the write |
| `holders_that_never_learn…` | It would have passed with no holder | One must be holding |
| `a_sensor_behind_another_gateway_counts_only…` | Deleted. Nothing else showed that the *loop* holds and sheds | Back |
| Four stories of convergence | They compared only sensors, and passed over a copy that did not answer | Every point, at every running copy |
| `receipts_that_go_unanswered…`, `ten_seconds_after_congestion…` | One sensor in 97, at one copy | All, at each |
| Two display stories on small lines | No check of the promises at their end | They end with the audit |
| `wait_for_command`, on real processes | A `hold` counted | Only a computed command |
| The fuzz target `opc_ua_services` | It took any hang-up after 1.9 s for a slow machine | Not if the case used the processor for half of that |

`a_chain_of_holders_that_hear_no_majority…` now also checks *when* output stops, and ends with the audit. With all of these, seeds 0 to 14,999 pass.

## As strict, or stricter

| Check | Why |
|---|---|
| The stories from the two harnesses, [one by one](one-simulator.md#where-each-test-went) | Same limits and numbers of seeds, with both planes and the audit besides. Without `write-back-before-serving`, `a_provisional_copy_steps_back…` now fails as its ancestor did, with five others |
| `a_bad_network_alone…` | Five elections in 300 minutes catches a rate over three times today's more often than none in 15 did, and a lower one less often |
| `a_line_set_to_wait…` | Its lower limit was a proxy, and is 100 ms less. It now asserts the cause itself |
| Two helpers that no longer cut G1 from G2 | No gateway restarts there, so the link carries nothing |
| Two stories in `forgetting.rs` whose G2 is now cut off on the lease plane alone, and `a_provisional_copy_steps_back…` with an old gateway disk | Epochs travel only on that plane, and the gateway still knows nothing. The assertions are the same |
| `neither_plane_fills_again_a_queue…` | It was replaced when it failed, and came back with the same limits once the leases were mended |
| The audit's G6 | No fall of a version is excused, and a sensor may lose its version only by a restart or a token |
| The audit's `Running` and `Done` | `Running` is what `Done` was. `Done` and `Cut` must now match the log |
| A provisional start beside an old disk, and `hides_token` | Each excuses a part of what it did. The first still excuses an image that some gateway's disk does not show to be old |
| Slow queues, a start that sleeps, a motor that never stopped | Each corrects a check that is new |
| Three motor tests, and the rig | The old `restart` kept the gateways, so it is today's `take_over`. An "older order" is now really issued earlier |
| `a_setpoint_saved_during_a_takeover…`, `a_step_already_made…` | Same tolerance, with the gap's integral added; and exact equality with a twin |
| `a_successor_that_missed_a_setpoint…`, `a_holder_with_no_state…` | Same outcome, with the point plane stalled |
| `a_dose_that_is_retried_elsewhere…`, `a_device_that_comes_late…` | They assert more |
| `a_loop_closes_through_a_real_device…` | It reads holds only to find each of the device's writes in the log, as it did when they were called cycles |
| The other stories of survivors, and `a_read_waits_for_the_disk…` | Same faults. They expect the saved value or none, which is the new promise |
| `a_door_that_panics…`, `the_next_holder_is_told…`, `a_successor_is_handed…`, and four removed rules | Their code is gone. `adapters.rs`, `memory.rs` and the reliable transport's tests cover what replaced it |

## Later: control from outside, the fuzzed disk and control's rig

Another reader, who wrote none of these, read them at `4bdb3da` and changed none. **None is weaker than a committed version of itself, but four of the outside checks ask less than the promise.**
The [first drafts](judging-control-from-outside.md) of C1 to C4 and C6 were never committed, and neither was any draft of P2 or W1. So the C checks could be set only beside the documents, and P2 and W1 beside `6caf2e4`.
That journal gives no reason for a correction to C6.

With every output of the test rig frozen in the sound record, C1, C2, C5, C6 and C10 break, so control that does nothing fails the run. C3, C7, C8 and C9 then say "not exercised", which by itself fails nothing.

| Check | Verdict |
|---|---|
| C1, the glide after the safe state | Right. It demands the guide's 10 s, and a bias that stays 1% off breaks it |
| C2, the ramp's allowance for that glide | Nearly exact. It is up to 0.0006% of span a step, either way, and fades in the same 10 s. At a takeover 3 s after a start, 0.0003 passed and 0.001 did not |
| C3, on the gateway's time | Right, and no longer resting on another of control's outputs. Two cycles late or three early breaks it |
| C4, a holder that has just restarted | Right. Its new life holds nothing, and must still show the alarm in the end. The check stood when a standby failed it |
| C7 | Stricter: its one exception is gone |
| P2, W1 | Stricter. Whatever broke the old ones breaks the new |
| The fuzz target `disks` | As strict. A version contains its life's id, which is 64 random bits, so one id for both lives let them make the same version, as no real restart does. The assertion stands, and the input is kept as a seed. The old failure was not run again |
| Control's rig: a restarted gateway forgets its safe state | Stricter. So does a real one, and control is now told less. A search found no older test that restarts between the safe state and the next step. The new test would pass if control did nothing; `an_order_that_was_given_while_control_was_down…` shows that the same valve stays open when it should |

These were the gaps, which [have since been closed](../bugs/gaps-in-the-checks.md). The first three were shown by doctoring the sound record, which then broke no check.

| Check | What passes | Why |
|---|---|---|
| C1, C2 | A takeover throws the integral to 100%. After that, the bias and the ramp can be lost too | Both stop judging once `INTEGRAL` reads 89, without asking whether it had time to get there |
| C6 | A write fails with 503 and takes effect, and control stays on it for good, though a later one is saved | While a failed write's value is in use, nothing is owed |
| W1 | A running copy's watch falls back from a saved value to `last_known` | P2 forbids that in a read. W1 only holds the next version to the order |
| C1, C2, C4 | A gateway restarts under a holder that runs on, and the state is lost, though G9 promises it. Found by reading | C1 and C2 begin afresh at each restart and each safe state, and C4 lets the alarm name any gateway that has ever restarted. So they show G9 for takeovers alone |
