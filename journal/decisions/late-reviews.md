# Late reviews

Several protocol changes had had only their author as a reader, and five tests had been changed by their authors after failing. Someone who
wrote none of them read each, looking for a sequence of faults that breaks a promise, leaves a line stuck or bumps an output.

## Four bugs

Each has a story in `checks/sim/tests/simulation/stories` that failed before its fix. None lets two epochs overlap or loses a saved write.

| Bug | Found by | Fix |
|---|---|---|
| **A line stuck after a blackout, with only one bad disk at a time.** A copy with an old disk removes its ceiling, and was `serving` before the new one had synced. It is killed in that moment; another disk goes bad, as is now allowed; and a blackout finds one ceiling of three | the simulator, by luck: one seed in 10,000, while the mix of faults was changed to try stalled devices | It is not ready until the ceiling is back on its disk |
| **An interlock could lengthen a dose.** The command that cut a dose short also cancelled its timer. If the window closed before that command had left for the device, the pump ran on until the next holder or the safe state | reading | The cut is a retreat as well, and retreats are never withdrawn |
| **A returning device could undo the safe state.** It is out of reach when the safe state falls, and a holder comes back before it does. The device is then read back at 37% and given the 0% that waited for it, and control resumes from the 37% | reading | An actuator stays safe until a command moves it, not until any command comes |
| **A holder that was back in touch still gave the line away.** Its offer stood for up to a lease, and had become unconditional, so it could go to a copy that was *not* in touch | reading | The offer is withdrawn |

## Rules that no story noticed

The rejection of commands behind a hidden fence, and the fresh count of complaints when it is shown, now have a story each, which fails when the rule
is removed. No honest holder can reach the first, so its story slips the gateway a command that was meant for its sibling. The simulator has a
`DeviceStall` fault, and with it the hidden fence is in the table of [removed rules](../../checks/sim/README.md#removed-rules). Only a story injects that fault.
In a trial, random seeds drew it too, in place of gateways' stalled disks and at ten times their weight: after the fixes, 30,000 passed.

## Read, and found sound

- **Nothing is acknowledged before it is synced.** A save begins only when none is in flight, so it covers every withheld answer that it takes along, and
  they are sent only if it succeeds. They are sealed after the batch is held, which is all that the count of restarts needs. A writer counts its own disk
  only from the save's result. Only what a majority has already is deferred, and any acknowledgement hastens it.
- **The quiet socket** is only delay and reordering, which the protocol already had to bear. Hedging changes who is asked, and not how many must answer.
  A queued change is refused before it is parsed. The congested mode changes how soon pages come, and not which may be shown.
- **Doubts, nudges, reminders and the early canvass** decide only how soon. A reminder repeats a cycle's number, and a claim still needs proof.
- **Chronicles and causes** decide nothing. A read-back's `interlocked` is only searched, never used as an index.
- **A read-back is always a number.** Modbus clamps it and takes NaN for 0, and commands, `safe` and `rest` are all checked against 0 to 100.

## Left as they are

- A dose that is accepted within one device timeout of its window's end is `done`, and yet may never be written. `done` means accepted.
- A motor's trip that an operator resets while nobody drives is found again by the next holder, if the motor is put in automatic. It fails safe.
- An acknowledgement is sealed before its sync. If 1,984 datagrams to that peer overtake it, it is dropped as a replay, and the write is proposed again.
  The simulator does not seal, so it cannot show this.
- A copy that learns of its old disk only when it is already `serving` stays so while its ceiling is removed and saved again.
- A majority of lost ceilings beside sound point logs is beyond the assumptions. The status then advised reconnecting copies that were connected, [until that was mended](../bugs/status-advises-reconnecting-connected-copies.md).

## Tests that were changed after they failed

Only the third has its earlier form in the history. The others were judged as they stand, against their authors' accounts.

| Test | Change | Verdict |
|---|---|---|
| `a_thief_with_the_old_keys…` | Waits 3 s, and bounds the silence | Fair, and stricter. A link counts as up for a lease after its last datagram, so the first form asked too soon. Now one accepted datagram of the thief's after the first half second fails it |
| `prometheus_sees_a_takeover…` | `--takeover wait` | Fair, and as strict. The alert is for gaps over 0.5 s, which a takeover by fence rightly does not leave. All three alerts must still fire |
| `requests_rubbish_and_silent_connections…` | Adds bad tokens at a guarded path | Fair, and stricter: four more attackers, none removed, and the same assertions |
| `an_old_ceiling_stays_off_the_disk…` | `>=` for `==` | Fair. The ceiling is saved again above the epoch promised *now*, so it rises. A missing or lower one still fails. It did not ask when the copy is ready again, which was the first bug above |
| `an_upgrade_restarts_every_node…` | A `pymodbus` device for the simulated one | Fair, and stricter. A simulated pump stops with its gateway, so the claim could not hold there, and the runbook says so. A safe state would still trip the pump and fail the test |

## A second round

Someone who wrote none of them read the changes below as they landed. None gives a wrong answer within the stated conditions. Four things were mended.

| Found | Shown by | Fix |
|---|---|---|
| **A dead holder was taken for one that had lost some gateways** (`9f80fd6`). Complaints begin unevenly, so two gateways reached the short hysteresis before the rest. A line set to wait then fenced, and the chronicle gave the wrong cause | 132 of 400 kills on the busy network with `wait`, where there had been none | The short hysteresis needs a gateway that is still served (`06ebe8c`) |
| **The log could be missed at a start** (`c1d8d84`). After ten minutes down, the start itself compresses and removes the last file, in the background, between its being listed and opened | a unit test that tidies in between | The compressed file is opened instead (`0daded1`) |
| **A starting gateway answered its siblings from its disk alone,** though its log knew of a token | a story in which both disks are old and one log is kept: the epoch fell | It answers with the later of the two (`3557115`) |
| **A story could not fail.** In `a_gateway_that_loses_its_disk_learns_of_the_token_from_its_sibling`, the majority had heard of the token from the gateways | a story modelled on it passed without its fix | The majority is cut off from the gateways first |

The first fix was wrong at first. It asked for a served gateway under the long hysteresis too, so a holder that had long lost one gateway and then fell silent was waited out, and G4 broke.
The simulator's seed 18482 caught that before it landed, and the rule was changed, not the seed.

| Read, and found sound | What was tried |
|---|---|
| Canvassing less often (`fe4e1cb`) | A line healed after 9 s without a majority is driven within 0.4 s, or 1.46 s at worst when congested. A grievance that stands for ever, such as a deaf gateway's, also slows the canvass for a later failure. That hides behind the wait for the promise: 8 of 3,200 congested takeovers were late, with it and without |
| A promise counts from the stamp (`465c385`) | Any hearing of a stamp, even a replay, comes after its issue, and the drift margin covers a later one. It needs the clock to be read *after* the datagram, which the daemon does. Clocks must now be in bounds from up to two cycles before the quoted stamp, which the audit's allowance after a clock fault covers. A holder may think itself leased a little after its voters are free, as after any fence; no gateway does |
| Fencing ahead of a promise's end (`0fc5b13`) | It changes advice, and not what is signed |
| Learning a slow network sooner (`8831d8e`) | It has a price. If a holder stalls for 60 ms in three cycles running and dies just after, the gap's p99 is 266 ms where it was 202. The median stays 170 |
| Renewing sooner on a slow network (`f7d6740`) | Only four requests gather votes at once, so we expected it to lower the delay that a line can bear. It does not: with it and without, a round trip of 400 ms is borne and one of 440 is not |
| An action ends even where outputs hold (`972c094`); lost devices (`05d217e`) | No loop can drive an actuator that takes actions, so `rest` overrides nothing. Findings are cleared at each scan, so they cannot pile up while the log fails |
| A second's wait for sensors (`6b45ba3`) | Saved writes are merged first whatever the limit |
| Deaf gateways (`c2054f7`, `3bd18f8`, `b9d9b33`) | Leaving a quote out only forbids more. But G4 still broke, even on a quiet network, when the holder lost a second gateway at once. [That is mended](when-a-holder-loses-some-gateways.md#a-gateway-that-is-deaf), except for about 3 in 100 such cases when congested |
| Backing off behind a queue (`0336140`, `9d46824`, `46d96f8`, `fe05290`, `6615ee2`) | It delays messages and refuses requests untried, and an acknowledgement still waits for its sync. We looked for false alarms on real processes, with the form before `fe05290`, which is readier to raise one. No write was refused after pauses of 0.5 to 8 s, or on the congested network with one copy of three dead, loaded or idle |
| A fence overwritten in place (`1187fc2`) | Only after this life has itself replaced the file, and a failed sync falls back to replacing it. It covers ceilings too. On a disk that tears sectors, a blackout during a takeover could now spoil several gateways' fences at once; their logs and checksums stand behind that |
| A cheaper point thread (`d75587e`, `668c673`, `24bcc32`, `9cd7187`, `76ee443`) | No wake-up can be lost, and the clock is still read after the datagrams. Trimming the heap briefly locks every thread's arena, the drive thread's too, from a thread that is less urgent. We did not measure that |

**One more, from 40,000 fresh seeds.** In seed 136363, on a line set to wait, one voter had signed for a claimant whose own promise had 200 ms to run. That voter then backed an overdue copy that reached fewer gateways,
which had to outwait the new signature, and G4 broke by 0.2 s. For five cycles after its first signature, a voter now backs no copy that reaches fewer gateways than it does.

**The reviewer's own fixes** (`0daded1`, `3557115`, `49f30cf`, `06ebe8c`, `6a8b89c`, `b89d807`, `7befbb8`) were read in turn by the author of the code that they mend, who found nothing. None changes what a voter may sign or a gateway may accept,
except that a starting gateway relies on its own disk in fewer cases. `49f30cf` only makes the audit stricter.
