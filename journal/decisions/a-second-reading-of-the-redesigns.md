# A second reading of the redesigns' tests

The redesigns after 8d373c71 replaced, deleted or renamed 138 tests, and changed the simulator's judge and two models. A test may be replaced only by one as strict, and somebody who did not write the change must check that.
This is that check, of 52c02c45. **It is a model's reading.** The reader wrote none of the code, and built and ran nothing. It worked from the differences, and from the names of all tests and `still_fails` that had gone, since the authors' own lists might not be whole.

## Weakened

| Test | Verdict | Reason, and remedy |
|---|---|---|
| The judge, `Written::followed_by` | Looser than G9 | It is right that steps which follow an unconfirmed start belong to it. But it carries `GivenUp` forward, and nothing confirms that. If the writer goes on in that epoch, any later approximate start by the spare is excused. Bound it to a lease from the start |
| Seed 31031860 | Deleted as it failed | It was an ordinary test. A story now places its faults, but the seed should stay beside that, under `still_fails` |
| Seed 32023560 | Proves no fix | It lost its `still_fails` because its draws moved. Its cause was never traced. The known issue rightly keeps the case, which now has no failing test |
| `owners/generated.rs` | A better judge, and less work | It judges at a rack of its own, which is stricter. But 528 stories became 100, the floor on the doses judged is gone, and so are forces of outputs and removals of phases. Restore all three |
| `after_a_blackout_a_dose_goes_on_whenever_its_timer_next_runs` | Deleted, and part has no successor | Its timers that wait for their pump gave 30 to 33 s of 30. The design admits that such a phase now repeats what a person has added. Put those cases back, under `still_fails` if they fail |
| `every_alarm_is_entered`, and the alarm's story in `memory` | Weaker | They read a list that no crash touches, so they show that a change is made, and not that it lasts. `revised::past` covers an absent survivor on real processes, but with no generated faults |
| `a_switch_is_made_once_though_its_copy_dies_before_it_can_record_it` | Can pass for nothing | It asserts only if the switch was made. `still_fails` used to prove that. Count those rounds, and require one |
| A replaced gateway on a device with neither `heartbeat` nor `watchdog_ms` | Weaker, by design | The bound was 4 writes and is 6 in the field test. The test on real processes no longer shows that it ends. The model now excuses an output that is left on after the minute. With a watchdog it is stricter: no write at all |
| `founding::run_the_larger` | In doubt, and on no author's list | It no longer waits for a healthy line, since a program waits for an operator. That may be right for a line from a backup. But a bug then made every first start count as lost memory. Try the old wait again with that fixed |

The authors were given these remedies. None had been made when this was written. The old wait of `run_the_larger` was tried with that bug fixed, and still never ends, so its change stands.

## As strict, or rightly gone

| Test | Verdict | Reason |
|---|---|---|
| `checks/audit`, `checks/outside` | Unchanged | So they also check none of the new promises |
| The rest of the judge | Stricter | The excuse for an unheard generation is gone, a start is confirmed by any later cycle, and chosen values can be audited |
| The model `eras` | Stricter | One limit is gone, and an empty disk excuses no fall. Three cases moved to `TokenIsAboveAll`, while `EpochsNeverFall` is still checked |
| Seeds 31017683, 31045580, 31048094 and 32010052 | Fixed, by reading | Each has a traced cause and a change for it. They were not run under the old judge |
| Seed 31004980 | Fixed | Its draws moved too, but a new story places the fault |
| The kill at 180 ms, not 120, in `a_holder_that_stands_again…` | As strict | A handover has one more round trip. The test still requires as many cases to reach their step |
| `a_takeover_brings_back_no_revision…` | As strict | Its set-up waited for what the fix prevents. Two stories cover both halves |
| Ported tests of doses, holds, stops and chains | As strict or stricter | Slack fell from 0.35 s or 1 s to 0.15 s in most. The simulated operator's answer is the rack's count, which must be in the interval. One wait rose from 0.5 s to 0.7 s, and its causes lost their names |
| Far owners and doses, logic for holds inside steps, two limits on one stop, a sensor that becomes written, tokens for blank gateways, a moved rack | Gone by refusal | Tests assert the refusal or the new way. These bugs were closed by doing less |
| Other `still_fails` that were read: forces, late handovers, OPC UA's order, records' times and words, accounts of pairs | Fixed | The same assertion stands without its wrapper, or a stricter one |
| Tests of protocol 14, the backlog and the ring | Rightly gone | So are their mechanisms. `the_formats_of_the_last_release_are_still_spoken` now loops over nothing |
| `last_release`, `migrate`, the tripwire, the alarm's deadband | As strict or stricter | They compare whole records, refuse more, or had asserted the bug |

## Limits

A known issue becomes a limit only if the harmful history looks like a harmless one to every node, no refusal or wait would be better, and Baton says when it is in doubt.

| Case | Looks harmless | A refusal or wait | Says so | Verdict |
|---|---|---|---|---|
| `a-pair-forgets-needlessly` | Yes, to every running node | A wait would stop output for over 2 s | `SYS-APPROXIMATE` | **A limit.** G9 should name a token that is presented and never drives |
| `a-token-can-be-below-a-forgotten-era`, by an image or an overwritten fence | Yes, like a blackout | It would bar every token after a blackout | The arbiter warns | **A limit** |
| The same, by a power cut before an era is synced | Afterwards | A wait for the sync removes it | The same | Stays a known issue |
| `an-unconfirmed-start-is-written-again` | Yes | To leave the motor off, with an alarm, is safer | No | Stays a known issue |
| `a-blackout-loses-unarchived-records` | No: each copy knows that it cannot record | To refuse writes would be worse | An alarm, and a `gap` for writes | Stays a known issue. It has grown: the log kept 6,000 changes of process alarms, and keeps none |
| A phase that waits for a flow repeats what was added | No: control kept the feed shut, and can see that the count stood | It could hold | No | A bug that gives a wrong amount. It needs a row and a test |
| An `on` phase goes on from the interval's lower end | The amount is unknown | A quench should not wait for a person | Not confirmed | A fair choice, once a test shows the excess and its record |
| `a-replaced-gateway-hears-nobody`, reworded | Yes, with neither key | Silence would leave a pump running | In the gateway's own output | Stays a limit. It should say that what comes on after the minute stays on |
| `a-blackout-repeats-the-end-of-a-dose` | | | A person is asked | Rightly removed |

## Promises

G1's exception is narrower. G12 now promises what the gateway's own host does, and its three exceptions were all inside the old one. Neither is weaker. These are, though none is in the table of guarantees:

- A change of a process alarm was on a majority within milliseconds. It is now sure of one disk only, for up to a second.
- A pulse of a point in an interlock's expression is no longer promised to trip its motor. Such a point needs `stops = false`. That closed `many-writes-hide-a-pulse` and `an-expressions-interlock-waits-for-a-majority`, and fixed neither: the file must now say that it accepts them.
- With neither key, a gateway gives up after a minute even if nothing has undone its writes.
- A running batch no longer outlasts an upgrade, and a gateway with an empty disk is not driven under a token.

## Not read

The product's code, and whatever came after 52c02c45, which includes the log's judging of overrides. Tests that were only added, and the new models `overrides` and `backing`. The language's tests, the tests of the console and the package, `migrate/tests/releases.rs`, `field/paired.rs`, and unit tests inside source files, such as the arbiter's.
Of `chains.rs`, `rest.rs` and `batches.rs`, only names and assertions were read, and of `called.rs` and the journal's new tests only names. Nobody has run edited copies of the four outside scripts whose files or verdicts the new owners contradict.

## Afterwards

The judge's excuse is now bounded to a lease. Seed 31031860 is back, and passes for no traced reason. The generated doses have their 528 stories and their floor again, but no forces or removals.
The doses that wait for a pump are back, and one that waits for a flow is a known issue. The other remedies above have not been made, and no known issue has been moved to the limits.

Another model, which wrote none of it, read the changes to tests from there to a031c27f. It found them as strict, or right for 0.4.0, but for these:

| Test | What is left |
|---|---|
| The outside check's B8 | It now excuses a force, a write or an action of a batch's last second that reaches a copy late. That needs a deadline, and should cover only ended batches |
| `no_type_that_can_be_decoded_is_left_out` | `AlarmState` is exempt as text. A batch's entries store its number, so a reordering would go unnoticed |
| `a_finished_batch_a_force_records_and_history_outlast_the_migration` | It waits for the used amount to go, so a brief stale one would pass |
| `parameters_and_inputs_with_the_names_of_blocks_points…` | It no longer shows what a restore does to an amount that the backup omits. That amount stayed as it was, [which is fixed](../bugs/a-restore-keeps-a-later-amount.md) |
| `an_uncalled_spare_reads_one_register…` | Its quiet half runs with a timeout of 20 s |
| `recipes-can-delay-a-start` | Its seed went from 349 to 3458, since the draws moved |

One later change has had no second reading. The simulator's judge took a recipe's parameter for a point that only clients write, and so failed five stories once a start used up its amounts.
It now lets control hold a parameter's initial value, and no other. It does not check that a start came first.

Nor has this. `the_record_of_a_survivors_write_that_gave_way…` failed in 2 runs of 22. By reading, a cycle can fall between its saved write and its kill, and the survivor's later write then rightly wins.
The test now pauses the gateways for that moment, with the same assertions, and passed 80 runs of 80.
