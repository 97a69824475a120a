# Checks that were changed after they failed

A fault test that fails should change the system. Where its author changed the test instead, a second reader asked two things:
is it as strict as before, and was the change fair? Most first versions were never committed, so "before" is often the author's own account.

**Two changes had cost more than they needed to.** One is mended, and one is measured and left. Four limits were missing from the documents.

## Real processes

| Change | As strict? | Fair? |
|---|---|---|
| `a_gateway_that_cannot_log`: two waits | Stricter. Each wait is a claim, and the first version could lift the fault before it bit | Yes. It still infers "takes no commands" from the holder's status, as the log cannot be written |
| `stall_command` holds only datagrams of 200 bytes or more (`5207711`) | Yes: a rejection is still demanded | Yes. If the size stops telling a command apart, the drill fails and does not pass in silence. The same commit dropped the hooks on `sendmsg` and `sendmmsg`, which is harmless while nodes use `sendto` |
| `recover` waits for one holder to last a usable lease (`5207711`) | For each scenario, yes: its fault now hits the real holder. But no drill now strikes in the first 1.2 s after a recovery | Yes: the failure was "G4 not exercised". The needless election behind it is real and remains, as [its journal](what-the-drills-found.md) says. The outside check does strike that early |
| Nodes are spawned without a fork (`e7fa9de`) | Yes: no scenario or limit changed, and a crowded machine is reported but not excused | Yes. The fork added a 2 s blackout that was on no record |
| `control-state` claims less after gateways lose power | **No**, for two outputs and the ramp; the rest is as before, and a power cut of the copies was added | For the ramp, yes: the simulated reactor restarts. The outputs are Baton's doing too: a latched or manual loop adopts whatever a restarted gateway reads back. That was unsaid, and [is now stated](../../docs/control.md#takeovers-and-restarts) |
| `an_upgrade` runs on a Modbus device | Yes: it still demands a running pump | Yes, for the same reason as the ramp |
| `a_thief` waits 3 s and bounds `silent_ms` | Stricter: the thief must never have been heard | Yes. A link is not called silent at once |
| `prometheus` runs with `--takeover wait` | Yes | Yes. The alert is for gaps over 0.5 s, and a fence makes none |
| The flood's bad tokens go to a guarded path too | Stricter | Yes |
| `an_old_ceiling`: the ceiling saved again is `>=`, not `==` | It admits more, but only the safe direction | Yes |

## The simulator

| Change | As strict? | Fair? | In [the promises](../../docs/promises.md) |
|---|---|---|---|
| The storm avoids two ways to forget a token | **No: G1 is narrower.** It also avoids more than the limit needs: any old gateway disk in that time, even with siblings in reach. A story and the model cover that case | Yes, as a stated limit and not as a fix | note 2 |
| A gateway suspended while starting gets two leases from waking | Slightly less. It is recorded as a stall, whose end also restarts G4's count at the other gateways | Yes | a starting gateway's two leases were missing; now note 3 |
| The last dose may end `unknown` | Nearly: only for 6 s after the storm, and some dose must still be done | Yes. G8 is untouched | now beside G8 |
| A healed thread wakes 1 ns later | Yes | Yes | not needed |
| A clog is recorded as a delay if its sender has halted | **Slightly less.** It becomes a *severe network*, which suspends G4 for the whole line. Over 20,000 seeds, G4 was tested 2,054 times instead of 2,061, and G3 7,411 instead of 7,444. With the change undone, none of them failed, so it hid nothing there | Yes for G3. Left as it is | not needed |
| A survivor's unanswered write is recorded as a survivor's | Yes: it is treated like an answered one | Yes | G7 had no such exception; now note 5 |
| A left-out gateway is exempt from the check of open windows | Yes: only that token at that gateway | Yes | G2 |
| The `unsaved` mark is passed on for measured points | **No.** The audit ignored such readings altogether, so they could go backward even without a restart | The failure involved less than that. **Mended:** an unsaved reading now binds until its copy restarts, and 20,000 seeds pass | note 5, now also for a copy that is serving again |

## The model check

| Change | As strict? | Fair? | In the promises |
|---|---|---|---|
| "Epochs never fall on any clocks" for tokens became two claims and a limit | **No: G1 is narrower**, because the claim was false. The limit must go on failing, so it cannot be forgotten. The claim for one lost disk allows one restart in all, so one lost disk among many plain restarts is not searched | Yes | note 1 |
| The test that a fence must be of the same boot allows a copy to restart | Yes: it must still find a violation, in bounds where the full rules are shown to hold | Yes. Other such tests got smaller bounds, which only makes a violation harder to find | not needed |

## The outside check's own changes

No check was loosened. Its recorder was mended twice after a failure; both are in [its report](../../checks/outside/REPORT.md#findings).
A third reader judged those two, and the changes below them, which nobody had read.

| Change | As strict? | Fair? |
|---|---|---|
| A client reopens an idle connection that is readable | Yes. It looks before it sends, never repeats a request, and the call's time includes the new connection. A request that is lost once sent still breaks T3. It would not notice a copy that closes idle connections, which nothing promises | Yes. The old connection led to a process that the recorder had killed |
| Each node has its own process group | Yes: T4 still fails on any exit that was not asked for. The commit also made P1 stricter | Yes. The signal was not among the faults, and the same seed was run again |
| The audit's `a_survivor_may_lack_saved_writes` gained a restart (`b8c9fb0`) | Stricter. Its claim about G5 is the same, and its old history, a fall from an unsaved value within one life, is now a breach with a test of its own | Yes: the audit had become stricter, and the story had to be a legal one again |
| The deposed holder's story has five copies, and kills the successor | Yes, though it is weak. It fails, by a read that goes backward, only when the copy ignores the saved era altogether. With four of the five places that heed the era removed, it still passed. The story after it caught the removal of `forget_before` alone | Yes. With three copies and the successor dead, the emptied copy rightly never serves (tried). With the successor alive there is a right value to show |
| The survivor's conflict story ends the token first | Nearly: no story has the conflict arise while the token lasts. Tried that way, all copies show the survivor's value and the conflict is reported. It still fails without the token's place in the order | Yes. All that differed was the survivor's own `unconfirmed`, which is meant |
| The OPC UA flood's mangling stops at the flood's own 10 s (`c33add0`) | Yes: no assertion changed, and the flood was always meant to end then. Before and after, nothing asserts that a mangled request was sent | Yes. The loop relied on being cancelled, and Python 3.11's `wait_for` drops a cancellation that meets an answer (10 times of 10 in a small trial). A server that hung would have ended the loop, and not prolonged it |

## A second reading of "serving waits to be level" (`14c597f`)

**Can a copy wait for ever, while it votes and drives?** Only while its points cannot exchange with a majority and its lease side can, which takes a
fault on the points ports alone. It was tried on real processes, by dropping a restarted copy's datagrams 0.7 s into its silence:

| Dropped | The copy | After the heal |
|---|---|---|
| Both points ports, both ways | stayed `catching_up`, voted, and said that it was cut off | `serving` in 0.1 s |
| Both ports, outward, after it had missed a write | the same, but **gave no reason**. It now says that it has yet to be level | `serving` in 0.15 s |
| The quiet port only | served | |

Such a copy can win the lease, but it cannot compute: that needs a majority's snapshots, and merging those makes it level. With the third copy killed,
the two took turns at holding the outputs, and the safe state came 3 s after the kill. So the wait is right, and ends when its cause does.

It narrows the gap and does not close it. "Level" is timed by when a heartbeat or snapshot arrives, not by when it was sent, and a provisional
copy skips the wait. [The promises](../../docs/promises.md) now say which writes G5 is certain of. The simulator does not run this code: one unit test and the outside check do.

## A starting gateway, and three new outside checks

Each was judged by someone who did not make the change.

| Change | As strict? | Fair? |
|---|---|---|
| The audit owes a starting gateway of three or more output only once it reaches a sibling or every copy (`c1d8d84`) | No, and it gave up more than it had to: it also excused a gateway that had *already* heard a sibling. And from before, one bad disk at any gateway excused every start in the run. Both are owed now (`49f30cf`), so on balance it is stricter | Yes. The system was changed to keep G1, which has no conditions, and the time given up takes a restart while every sibling and a copy are away. The simulator's faults got harsher with it |
| S1 excuses a provisional copy that could have heard every copy | Nearly. "Could have heard" is more than "has merged" | Yes. Such values are up to date, and it is the state that lags |
| A4 asks whether a majority could have saved an action, and not in which epoch it ran | Stricter: it now judges every action | Yes. After a reseed there is a majority |
| O9 dates a rejection from the entry before it, if that is within 1.1 s | No: once rejections have begun, a holder could overrun its lease by about a second unnoticed. The log holds no more than that. The simulator checks every send | Yes. The first form misread how rejections are summed |
| O1 and O3 except a gateway that lost data and log under a token, and heard nobody who knew | No: the first rule has no such exception. But it is as narrow as the documents' own, each case is counted and shown, and it applies only to faults that the check did not have before | Yes, as long as the report goes on calling it an exception and not a pass |
| T1 excepts a new gateway that reaches neither a sibling nor every copy | No, like the audit's. It too forgets that such a gateway may have reached one earlier | Yes, for the same reason |

Two more came with the back-off behind a queue.

| Change | As strict? | Fair? |
|---|---|---|
| Copies converge within 6 s of a queue's end, where it was 4 (`6615ee2`) | **No.** The slack is the same, 2 s, but the limit is longer | It follows a choice in the same commit to hold sensors back for 4 s and not 2, so that a deep queue stays drained. No promise gives convergence a time. **Undone:** the limit is 4 s again, and the system was changed to meet it, by holding sensors back for 3.5 s. A second limit of the same stories, on the return of writes, had been moved from 2.5 s to 3 after failing, and is restored too |
| The audit goes through writes point by point (`6fe3d48`) | Yes: the same test of the same attempts, in another order | It had not failed |

**The outside check's O6** (`ef9c8a0`) failed on 60 lines, and was replaced. Its second reader agrees that the check was wrong: `baton arbiter grant` prints the epoch in which the copy is driving, which after a quick reseed is already a majority's.
The new check is as strict. The token's own epoch must still end, the printed one must now have a majority behind it, and a doctored record fails each. The same record was judged again, and nothing was rerun.

## A survivor's reads, and clocks that drift

Each was judged by someone who did not make the change.

| Change | As strict? | Fair? |
|---|---|---|
| The audit excuses a survivor's missing value only across a restart, and for damage since it last said, *before the earlier read*, that it was caught up (`561cb61`) | Stricter than `f8d8b0e`, which took damage at any time, and than `4565404`, which took any restart. One gap is left: a copy that is wiped, says `serving`, and then as a survivor gives no value, is excused if nobody read that point in between | Yes. A tighter form, never committed, failed two stories and two seeds. It is right to look further back: a survivor that restarts on a disk still marked as lost refuses even what it showed under its last token |
| An `unsaved` value that was lost with its disk stops binding a survivor once that copy has said that it is caught up (`was_written_off`, `561cb61`) | **Less than `f8d8b0e`,** and stricter than `4565404`. It is narrow: doctored histories without the damage, or with a value that a majority had, still fail | Yes. The copy was already allowed to show the saved value while `serving`, and cannot then be held to the lost one. It does not hide the bug of the same commit: with that fix undone, seeds 20086 and 25153 fail as before |
| O9 lets a slow gateway take its own second to sum rejections (`67e7a1b`) | The same with true clocks. At a gateway 10% slow, the allowance is 1.22 s and not 1.1 | Yes. The gateway times that second on its own clock. In the record that failed, the change touches six entries, and they are the six breaches: each came 1,111 ms after one of the same holder and epoch. Nothing was rerun |

The first gap can be closed by counting from the copy's last word before the *later* read. That was tried, and raised a false alarm in a new story, because the
simulator records a survivor that has caught up as `serving`, where a real copy says `survivor`. The simulator should be mended first.

No other test lost a limit, a seed or part of its workload between `4565404` and `561cb61`. These changed, and none is weaker where it matters:

- The simulator's audit sees a read only once the copy would have given it out. So a read that dies with its process is no longer judged, as no client got it.
- The outside check's A3, T2 and the end of a token stretch with the clock that times them. With true clocks they are as before. Its deck has new episodes, so an old seed now draws other faults.
- The model's rule that a voter waits became three rules about the claimant, and the removal of each must still break G2.

**The same reading found two faults in the system,** both at a survivor whose disk was lost:

- `baton restore` shared the new refusal of `baton backup`, and so failed just when the line was driving on its initial settings.
- Catching up clears the mark on the disk, even under a token. If the copy then restarts before it has said `serving`, and is given another token, it shows the saved value
  below an `unsaved` one that was lost. The audit calls that a breach of G6, and has not been changed to excuse it.

An empty disk of the ordinary kind does no harm. On real processes, each of these answered every read as a survivor: a copy of a new plant, the only copy of one ever
to be started, and a replaced copy that had caught up, each before and after a restart.

## A handover beside a starting gateway, and two stories of survivors

Each was judged by someone who did not make the change.

| Change | As strict? | Fair? |
|---|---|---|
| The outside check's T6 does not ask a handover to wait for a gateway that has just started | On a whole line, yes. It excuses only a gateway that started within two leases, has obeyed nobody since, and is not in the answer's `driven`. Some gateway must still have moved. The record that failed has no `driven`, so only later ones test that clause | Yes. T6 is for a whole line, and this one was not: a gateway had started 1.6 s before the answer, and obeyed the new holder 88 ms after it. The other three already did. The recorder had called the line whole 0.3 s after that start. [The API's document](../../docs/api.md#post-v1handover) did say "once the gateways obey", which was too much, and is corrected |
| The story of a renewed token reads every millisecond, and not once (`05c05e4`) | Stricter. It fails with that commit's change to the elector undone | It had passed while the fault remained |
| The story of a survivor's old disk names its backup (`05c05e4`) | Stricter. It now fails without the call to `creep` | It had drawn a backup at random, and passed without that call |

**The same reading found two narrow faults in `05c05e4`,** each with a story that fails there. In neither do two copies drive, nor is a saved write lost.

- A token that allows reseeding, followed by one that does not, still interrupts survival. A mended survivor that is read in that gap shows the saved value below an `unsaved` one that it lost.
- A token renewed while the survivor's disk is full never reaches the gateways, so none refuses it, and no majority's epoch outranks it. The copy still called itself
  a survivor 10 s after a majority could return, and while that majority drove. Before the commit it stopped.

Both are mended, [by a different rule](a-survivor-that-restarts.md#a-wrong-guess).

## A log that ends in zeros

Each was judged by someone who did not make the change to the log (`7a2f300`).

| Check | As strict? |
|---|---|
| A last record torn anywhere is not corruption | For the new format, yes. The half that shortened the file is now a cut, by design. A test of power lost while the file grows takes its place, and fails when the sync before a large frame is removed. But nothing tore a log of the *older* format any more, which the first start after an upgrade reads. A test does again |
| The drills' and the simulator's flipped bits | Yes. Both already aimed at written bytes only |
| The outside check's cuts and flipped bits | No: up to one in nine fell on the zeros. They now fall short of them, with the same seeds |

## A relay that could be starved

After [a long drill failed](the-end-of-congestion.md#what-stopped-the-drill), the threads that play its network were given the highest priority (`709273e`). Someone who did not make the change found it as strict:
G4 is promised on networks no worse than `congested`, the starved relay played a far worse one, and its lateness excuses nothing. They also found that the lateness it reports is no upper bound, since it leaves out the wait for a core after an idle spell,
so the verdict no longer says "at most". The benchmark shares the relay, so its figures on bad networks were taken again.

## A limit on the surge that was loosened

The first test of [the end of congestion](the-end-of-congestion.md) capped the network at 1.5 times the healthy traffic, and allowed the point plane 1.4. The new pace sent 1.45. Before the test was committed, its author removed the cap and allowed 2.0.
Someone else found that **less strict**: it guards against the old surge (2.8), but not against a queue that grows slowly, which is how `6cb50bf` did harm. No promise names 1.4, but that is no leave to move it.

The first form was put back, unchanged, and failed until [the pace was redesigned](the-end-of-congestion.md#a-slower-trickle-was-not-enough). It was right: with five copies, the pace that the looser form passed did fill the queue. Both forms now run and pass.
Four readers of that work each confirmed that no older test had changed. One test that it added passed without its fix, and was widened; a reader found that this dropped its clients' writes, so it now runs both ways.
A fifth found that this had moved the fault by a second, so that two of its eleven delays passed on the faulty code. It now runs in all three forms that it has had.

## A former survivor's state, and a ramp that restarts in place

Each of these changes to the outside check was judged by someone who did not make it.

| Change | As strict? | Fair? |
|---|---|---|
| P1 owes `serving` all that was saved before the copy last said anything else (`828a281`) | Stricter: it only adds a later time to those that counted | It had not failed |
| S3 lets a former survivor say `provisional` on a strict line (`828a281`) | **No:** a request for a token that was *refused* excused the copy too. **Mended** | Yes. [The guides say so](../bugs/an-ex-survivor-says-serving.md), and P1 still judges its reads |
| C2 allows the glide of a ramp that restarts from under 0.5% (`04a790e`) | **No:** it allowed that after any restart, however short, from any such output, and upward too. **Mended:** the gap must be long, the output where it was, and the glide downward | Yes. In the record that failed, the ramps that glide had stood for over 3 s, and went on from just where they stood, as [the guide](../../docs/control.md#takeovers-and-restarts) says |

## An allowance for late runs

This was judged by someone who did not make the change.

| Change | As strict? | Fair? |
|---|---|---|
| `gateways_that_never_stopped_are_driven_within_two_seconds_of_a_majoritys_return` ceased to be an expected failure, and allowed 6 late runs of 100 on the congested network (`a8630c15`) | **No.** About 1 in 100 was still late, and passed with no known issue's name on it. **Mended:** it has its old form again, which allows none and is expected to fail | No. Each late run breaks G4, however few there are. The fix behind it [was undone](../bugs/waiting-gateways-are-driven-late.md#when-only-the-copies-have-restarted) for another reason |

## An OPC UA client that asks again

[The change](../bugs/an-opc-ua-test-fails-on-a-busy-host.md) (`af825e1f`) was judged by someone who did not make it. It is **fair**: the adapter must refuse a write that is a second old, whoever held it up.
On an idle host it was as strict, since no thread waits for a core there. On a busy one it was **not as strict**, in two ways, and both are **mended**:

- A thread that strangers keep at work also waits for its core, so the excuse covered the very fault that the stories look for. It now holds only if no thread of the adapter ran for a second.
- `flood` asked again without limit, so a write that was refused throughout passed once the flood was over. No story now asks again after four seconds.

This was found by reading, and not with a faulty adapter. One case is still excused that was not: an adapter that *sleeps* for a second, on a host that starves it or its client at the same time.

## Two stories of a certificate that is now forbidden

[A vote now counts only from a tenure that is older than its request](../bugs/fast-clocks-let-a-majority-forget-an-epoch.md). Two stories staged a certificate that broke that rule, to show that other rules made it harmless.
Someone who did not change them (`a048ddb7`) judged them, and removed the rules that cite them.

| Check | As strict? |
|---|---|
| `no_certificate_is_completed_by_a_voter_that_is_younger_than_its_request` | Yes, with its unit test. The faults, their times and the audit are the same, and it fails without the tenure rule. It no longer guards the order of silence and recall. `what_it_is_told_during_its_silence_does_not_count` does, and fails without it |
| `stale_votes_do_not_excuse_a_later_certificate_from_waiting` | **Not alone.** It was also the story cited for `steps-expire`, and now passes without that rule. Two other stories still fail, and so does the new `steps_that_were_not_committed_in_time_are_dropped_with_all_that_rest_on_them`. Another story catches `holder-stops-itself`. It still requires that the claimant drives in the end. No story that was run notices if a later certificate does not wait, but `every_certificate_waits_for_its_own_votes` does |
| The two texts in `removed-rules.toml` | Yes. They remove what they did, and both removals are still caught |
| The model on wrong clocks | Stricter: it must now hold, with any number of restarts |
| `without_tying_an_epoch_to_a_boot` (`26442699`) | Yes. On sound disks the tenure rule makes up for that one, so it is now removed beside old disks. The same model must hold with the rule in place |

Nothing in the code's tests ended a tenure by a starting copy's question alone. A unit test now does, and both halves of the rule are in `removed-rules.toml`.

## A setpoint at a holder that nobody hears

This was judged by someone who did not make the change.

| Change | As strict? | Fair? |
|---|---|---|
| `a_stop_and_a_setpoint_do_not_wait_…` required such a holder to use a setpoint within 110 ms. It now requires that of a hand station, and the setpoint within 400 ms of the link's return (`c2a1b9d4`) | **No,** for the setpoint. The stop and the start are judged as before. The 110 ms still hold for a setpoint behind a start that waits for its chain, and `a_setpoint_does_not_overtake_a_change_to_manual_at_a_holder_that_nobody_hears` requires it to be used though the link never returns | Yes, and it cannot be restored. That holder is told the same whether or not it has missed a change to manual, and if it has, [to use the setpoint moves the valve for good](../bugs/a-setting-overtakes-a-halt.md). [The cost is recorded](what-the-fixes-cost.md) |

## Tests that depended on their host

These were judged by someone who made none of the changes.

| Change | As strict? | Fair? |
|---|---|---|
| Four tests that lose packets are left out where `TCP_MD5SIG` loses none (`97a714f9`) | Yes, on a kernel that has it. On another they pass unchecked, and say so only with `--nocapture` | Yes. The probe uses two sockets of its own, so no fault of Baton's can switch them off |
| The slow watcher and the slow broker wait for each write to show, and the broker answers pings unasked (`526012ba`) | Yes, or stricter: no two writes can now merge before they are queued, and the limits are the same. The story no longer happens to show that the adapter bears some seconds of a broker's silence | Yes. Neither reads sooner than it did |
| An OPC UA write is excused only if the adapter was not at work, and for four seconds (`a132b4f1`) | Stricter than the form before it: it only adds conditions. [One case is still excused](#an-opc-ua-client-that-asks-again) | Yes |
| A seed's 120 s are processor time (`1c7b6268`) | Yes. A seed that spins or panics fails as before, and one that blocks fails 120 s later than it did | Yes. That limit is on the simulator's own run, and no simulated deadline has changed |
| `our_own_client_takes_back_what_has_not_left_when_it_gives_up` waits up to 10 s for the reset before it reads (`7023cbc0`) | Yes. If no reset comes it reads the whole write, and fails. The wait excuses no slow client, since the runtime that owns the connection has ended before it begins | Yes. A child of another test shares the socket until it starts its program, and no client can reset it before. That this caused the one failure is inferred, and was not seen |
