# A second reading of overrides

[Overrides](whatever-goes-round-the-log-is-an-override.md) and the fixes beside them deleted or renamed 53 tests and four models, and took the known issues from 32 to 15. Somebody who did not write a change must check that its tests are as strict, and must agree before a known issue becomes a limit.
This is that check, from 22143b29 to bb30865f. **It is a model's reading.** The reader wrote none of the code, and built and ran nothing. It worked from the differences, and from the names of all tests and `still_fails` that had gone, since the authors' own lists might not be whole.

## Weakened

| Test | Verdict | Reason, and remedy |
|---|---|---|
| `a_survivors_saved_write_has_not_given_way…`, with its 8,000 keys | **Deleted, and hides a wrong answer** | A survivor kept 32,768 keys. It now keeps 1,024, however new they are, and no test goes beyond that. The repeat of an older write is made again, so a repeated start can undo a later stop. The guide still promises 16,384, and ten seconds at least. Restore the room, or refuse a write that would push out a key |
| `a_survivor_that_has_missed_a_batch…` | **A new name for the same half** | It required that the values which clients go by be whole. That assertion is gone, and is still false: `baton get`, `export`, the console, history, OPC UA and Sparkplug all take `in_use` first. The gain is real only for a client that wants whole writes more than what control uses. It is [a fair limit](#limits), and no fix |
| `a_keyed_stop_is_not_carried_out_again_by_a_successor…` and `a_successor_knows_a_keyed_stop…` | **Inverted** | Both passed. One test now requires the opposite, as a limit. Put both back under `still_fails`, or put the keys back in control's state |
| Eight stories in which a write is saved after an unsaved stop | Inverted, by design | The write lifted the stop. Now it is answered "saved" and moves nothing, and the stories require the list and a second write. They are strict about the new rule, which is the weaker promise |
| `owners/timed.rs` | Looser, and on no author's list | The water that is due was 30 s. It is now the greater of that and what the rack had given at the last answer, with no bound, so an overdose before that answer passes. Bound it by the watchdog's time. A story may also end before its second upset, and nothing counts how often |
| The judge's excuse for a used-up amount | Looser, as [was feared](a-second-reading-of-the-redesigns.md#afterwards) | Control may hold a parameter's initial value at any time. So it could drop an operator's amount before the start, unnoticed. Require a start since that amount's write |
| `a_survivors_write_is_not_taken_from_a_save_that_never_ended` | Deleted with its rule | Control now has the write first, so the rule had to go. But `a-write-outlasts-its-failed-sync` says "after a reboot", and a restart is now enough |
| `a_survivors_key_and_record_outlast…`, and `no_number_of_a_programs_writes…` | The record's half has no successor | A record was in the same sync as its value. It is now in another file, for which no answer waits. The new test shows only that it is made |
| `a_reseed_saves_what_its_survivor_has_only_from_a_gateway…` | Rightly gone, but for one case | No successor was found for a reseed beside a copy that has a later write than the gateway's |
| The models `merges`, `adoptions`, `pins` and `witnesses` | Gone with their mechanisms, and less is checked | `overrides` has no reader and no keys, so no model checks G6 at a survivor, or a repeated stop. It is known to fail with absences and a reseed together, and no test runs that bound. Add it under `still_fails` |
| That model's `note_unheard` | A wide excuse, on the safe side | After one stop that control has not had, any stop may act late. It applies only with absences |
| The judge's `was_a_token_granted` | A little wider than G9 | It excuses a token that was only granted, where G9 names one that was presented. It is bounded in time, and needs the spare's restart |
| The outside check | Has a blind spot | It records `in_use`, and no rule reads that |
| `typing_on.py` | A little looser | It clicks Start up to five times, where one revision explains two. The refusal, and that no batch starts, are still required |

## As strict, or rightly gone

| Test | Verdict | Reason |
|---|---|---|
| `abandoned_writes.rs` | Stricter | It tries every copy, and takes only silence or 503 for an answer. A shutdown is a hang-up as a close is. That a forked child caused its one failure is an argument, and was not seen |
| `the_record_of_a_survivors_write_that_gave_way…` | As strict | The pause makes certain what its set-up had assumed: that no gateway hears of the saved write. Both values and the winner are still required |
| The judge's `prefix`, `halts` and `recovery` | Stricter | A value out of turn must be an override that stands, and one write must end each. The rule of new versions passes over values that a story chose |
| The outside check's B8, and `no_type_that_can_be_decoded_is_left_out` | Stricter | Both have the remedies that the last reading asked for. So has `a_switch_is_made_once…` |
| `a-dead-survivors-setpoints-go-back`, `a-merged-write-yields-to-an-earlier-halt`, `a-missed-start-passes-an-unsaved-interlock`, `a-restarted-survivors-alarm-shows-late`, `an-answer-stops-the-holds-stirrer`, `a-holds-order-outlasts-the-resume`, `a-dose-that-waits-for-flow-is-repeated` | Fixed | The same assertion stands without its wrapper, or a stricter one |
| `a-reseed-saves-half-a-batch` | Fixed | The saved values are whole. Control still runs on the half, which is listed, and `--keep` saves it if a person asks |
| `a-survivor-shows-a-beaten-write` | Fixed, by reading | Its seed's draws have moved, but a new test places the fault |
| `an-overrun-is-taken-from-the-next-feed` | Fixed by asking | One story of a blackout now needs a second answer, with the same amounts |
| `an-unconfirmed-start-is-written-again` | Fixed by doing less | Its test played the holder, where the fix is. Six replace it. The motor trips |
| Three tests of logic for `Held` and `Restarting` | Gone by refusal | Their bodies, or ones like them, are now asserted to be refused |
| `the_log_keeps_every_line_that_no_archive_has` | Rightly gone | It asked for unbounded room. Records are still lost beyond 2 MiB on full disks, or on hung ones, and a `gap` says so |
| `a_step_of_one_clock_misdates_nothing…` | Passes on an easier set-up | It now hears one other copy. Its old case is asserted as the limit below |
| Stories of lost survivors and of reseeds that now require a listed value | As strict | They check the saved value, the one in use and the list at every copy. Three waits rose from 100 to 200 ms |
| `owners/generated` | A better judge, and less work | 528 stories became 160, and ten that once failed. Forces and removals of phases are back, and the floors stay |
| `one_record`, `lasting_records`, `unconfirmed`, the language's tests | As strict | The faults are harsher, or a wrong value has become a fault or a refusal |

## Limits

A known issue becomes a limit only if the harmful history looks like a harmless one to every node, no refusal or wait would be better, and Baton says when it is in doubt.

| Case | Looks harmless | A refusal or wait | Says so | Verdict |
|---|---|---|---|---|
| `a-paused-writer-obeys-an-old-command` | Yes, as it writes | To refuse every device with no `turn` would be worse | No | Stays a known issue. It needs an alarm when a replaced writer turns out to have written after the switch |
| `a-power-cut-outruns-a-new-era` | Only afterwards | Half a cycle's wait would close the takeover's case, on a sound disk | The warning names only backups, and the guide says to do nothing after a power cut | Stays a known issue. With those two mended, a hung disk would be a fair choice |
| A history that starts alone, or is paused alone, with no other machine in reach | Yes | Not to record loses more | Its status and its alarm | **A limit** |
| The same, while a gateway on another machine is heard | No: that has a clock | | The same | Stays a known issue |
| Structured Text that names no system | Yes, the text is the same | To refuse it would be worse | No | Stays a known issue, until `baton check` warns. A timer of no length, a negative time and `WORD_TO_STRING` in a file that does name its system are plain bugs |
| `a-repeated-stop-passes-for-the-first`, at a majority that has not heard of the first | Yes | The stop is owed | The answer is true | Stays a limit |
| The same, at a holder that is cut off and lacks the key | No: at 22143b29 control's state told them apart | | Not that it may be a repeat | **No limit.** It is a new bug, on the safe side |
| `a-survivor-shows-half-a-batch` | Yes: the rest is on no running node | To drive on the old values, or to hide the new, is worse | The quality `unsaved` | **A limit,** and should be listed as one |
| A saved write that does not lift an earlier unsaved stop | No: witnesses told them apart | They made writes wait for absent nodes | `SYS-OVERRIDE`, though not in the answer | No limit, but a fair choice. It should be listed as one |
| `a-pair-forgets-needlessly` | Yes | A wait would stop output | `SYS-APPROXIMATE` | **A limit,** as before. Its test is stricter |
| `a-token-can-be-below-a-forgotten-era`, by an image | Yes | It would bar every token after a blackout | The arbiter warns | **A limit,** as before |

## Promises

These are weaker than at 22143b29:

- **A saved write no longer lifts every earlier unsaved stop.** G7 still says that it wins over a write that had failed before it began. That now holds for the saved value, and not for control.
- **A stop's key is not known to a holder that is cut off.** Control kept 64 such keys, and keeps none.
- **A survivor keeps 1,024 keys,** which no guide says, and takes 5,000 points where it took 100,000 values.
- A survivor's answer no longer means that its record is on a disk. A program's writes there get no record, though the guide says that each write does.
- A reseed saves no value that only a gateway has. Until a person keeps or drops those, the line is `degraded`, and has no backup.
- G9 has two more exceptions behind a pair: a token that never drives, and a start in a lost writer's hand, which trips.
- The lease plane may wait for a disk: for half a cycle, or for 0.3 s when there is no output.
- A history that is paused while alone passes over a true step, which it used to follow.
- A paired gateway does not start under cgroup v1, and more programs are refused or fault.

A dose's interval is wider around a silence, and a quench may be long by that width. Those were true before, and are only now said.

An outside list of what had been weakened up to 8d373c71 compares as follows, for the promises that these changes touch:

| Promise | Now |
|---|---|
| A survivor's write outlasts the return of a majority | Restored in control. If its copy is lost, it is listed and not saved |
| Each start needs an order of its own | Restored, by a trip |
| Records outlast blackouts | Nearer: a reserve, and a `gap` for the rest |
| A resume adds only what is lacking | Nearer: one known issue gives a wrong amount |
| No repeat undoes a later write | **Weaker again,** in the two ways above |
| A replaced writer only closes its own dose | Still not so after a pause |

## Not read

The product's code, except for the path round the log, the table, reads, the wait for an era and the history's clock. Tests that were only added. The new judge of `owners/generated`, of which only the counts and floors were read, and `mixed.rs`, whose oracle was corrected twice by its author.

## Afterwards

The same reader then read what followed, up to 2d2da39f.

A survivor has its 32,768 keys back, and a test writes 16,384. The two stories of a repeated stop are back under `still_fails`, as `a-cut-off-holder-repeats-a-stop`. The half of a batch and the lone history are limits, and the write that moves nothing is a choice, which G7 names.
Foreign code has a failing test, and the failed sync's row says "restart". The other remedies above have not been made.

| Test | Verdict | Reason |
|---|---|---|
| Seed 103 of the pairs' storms | Moved to `still_fails` | It passed at 22143b29, with other draws. It still runs, under the paused writer's name, whose row now names a racing clock. That the cause is the same was not checked here |
| `owners/generated` | Looser | A dose that was said to have overrun may be 20 cycles longer, and forced cycles may count or not. The first is bounded, and needs the record to say so |
| `owners/timed.rs` | The same gap | It may answer a second question. Its water still has no bound before the last answer |
| Three lower ends in `recounts.rs` | Follow the wider interval | They are 0.4 s lower, and as exact |
| `doubtful_starts.rs` | The assertions stand, and the set-up forgives more | It gives a start again that the line has visibly taken back. So a start that trips for no reason no longer fails these two |
| `without_a_majority_a_write_fails…` | As strict | It takes either true answer, and now checks that "nothing was changed" was true. It no longer shows that the doubtful one is ever given |
| `paired_removals.rs`, `members.rs`, `trends.py` | As strict | Only their set-ups changed: a kill at the rack's first refusal, a wait until the dead are unheard, and the same clock for the copies as for the histories |
| `programs.rs` | A little looser | A restored value may reach the display after its alarm. No guide was seen to promise otherwise |
| The fuzzer's `disks.rs`, the table's own test, `several-answers-shorten-a-later-feed` | As strict | The first plays control, which must now take a survivor's write. The second counts every key. The third passes on its old seed |
| The seed of `recipes-can-delay-a-start` | Followed | The draws moved, and the 800 ordinary seeds are the same |

G7 has gained one more exception: a stop is saved without the rest of its write, if that is only on an absent survivor. It is a known issue with no test, and no limit.
Four more bugs have rows and failing tests. Three storms that break G4 or G9 have a line, and neither a test nor a cause.

Ten guides were rewritten meanwhile. Those of points and pairs were read against their old text, and promise no less. Of the other eight, only the figures were compared.
