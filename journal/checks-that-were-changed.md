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
| `control-state` claims less after gateways lose power | **No**, for two outputs and the ramp; the rest is as before, and a power cut of the copies was added | For the ramp, yes: the simulated reactor restarts. The outputs are Baton's doing too: a latched or manual loop adopts whatever a restarted gateway reads back. That was unsaid, and [is now stated](../docs/control.md#takeovers-and-restarts) |
| `an_upgrade` runs on a Modbus device | Yes: it still demands a running pump | Yes, for the same reason as the ramp |
| `a_thief` waits 3 s and bounds `silent_ms` | Stricter: the thief must never have been heard | Yes. A link is not called silent at once |
| `prometheus` runs with `--takeover wait` | Yes | Yes. The alert is for gaps over 0.5 s, and a fence makes none |
| The flood's bad tokens go to a guarded path too | Stricter | Yes |
| `an_old_ceiling`: the ceiling saved again is `>=`, not `==` | It admits more, but only the safe direction | Yes |

## The simulator

| Change | As strict? | Fair? | In [the promises](../docs/promises.md) |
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

No check was loosened. Its recorder was mended twice after a failure; both are in [its report](../outside/REPORT.md#findings).
