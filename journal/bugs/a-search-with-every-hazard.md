# A search with every hazard

**Partly open. Found by** the simulator. It ran 52,000 mixed seeds from 31000000 at 175b1665, the last 43,000 with `Edits`, at 2.2 seeds for each second of a core. Of these 33 failed.

## The product's faults

| Seeds | Fault |
|---|---|
| 31002377 | [A revision turned a value to hearsay](a-revision-turns-a-value-to-hearsay.md) |
| 31010263, 31016140 | [A returning block lacked its saved values](a-returning-block-lacks-its-saved-values.md) |
| 31017849, 31021362, 31028827 | [A new holder explained away a found valve](a-new-holder-explains-away-a-found-valve.md) |
| 31010814 | [A deaf survivor kept its write in use](a-deaf-survivor-keeps-its-write-in-use.md) |
| 31028045 | A force of 3 s was in use 4.9 s after it was asked for. A new holder went on from a pair's state at the other gateway, and had no age for a state that it had not computed. So control's clock skipped the outage. It now takes the age that the old writer reported |
| 31020206 | A holder dropped its state, since the writer had carried its own through other revisions. The writer then died, and the spare started approximately. The holder now sets that state aside until it has the writer's |

31025490, 31025603, 31030836, 31038766, 31039315 and 31041168 pass after these changes and the judge's, and were not traced. They may only be hidden.

## The judge's errors

| Seeds | What happened | Change |
|---|---|---|
| 1662 | A late write shut a pump 6 ms into a dose of 220, and another opened it 10 ms later, for 185 more. The guide allows a dose to be 200 ms off. The judge counted only the first 6 | It adds the time after a late write has undone another's closing |
| 31006548, 31023092 | A late write had moved a valve, and the next command went on from the last. The judge measured the bump from the late write | After a late write, to go on from the last output is no bump either |
| 31012375, 31013629, 31014645 | A gateway of a pair went on from a step of an earlier turn, as G10 allows. It had never heard of that turn, so the judge saw no end of it | It takes the turns from the holder's commands too |
| 31001930, 31019703 | A stalled copy read messages from one that had been dismissed meanwhile, and counted them as misfits | They are dropped unread, since it has no key for that sender any more |

## Open

| Seeds | What happens | Known issue |
|---|---|---|
| 31048883 | [A pair goes back to a revision that its dead writer had left](a-takeover-brings-back-a-revision.md) | `a-takeover-in-a-storm-uses-old-values` |
| 31017683 | With 10% loss, a new holder hears nothing of the writer for 50 ms. It switches before it has that one's state | `a-pair-forgets-needlessly` |
| 31048094 | After a token, both gateways have a floor above the new epoch and still obey it. The holder puts the start off for an election that never comes, and does not decide again when the spare takes its fence | The same |
| 31045580 | The holder does not wait for a spare that has just become ready, and takes the fence 0.1 ms after the lease. Why was not found | The same |
| 31031860 | A token is given and never drives, and the spare is starting. The holder rightly doubts, by the look of it, and the judge counts only tokens that drove. It passes now only because its draws have moved | The same |
| 31004980 | The queue between a holder's threads takes 3 s, so a pair's spare changes over before the holder's driver does. The holder calls it, cannot command it, and keeps its lease through the other pair. Output stops for 2.65 s | `rare-storms-are-late` |
| 31011736 | A claimant's clock runs ten times too fast, and both gateways of a pair write. The judge excuses G2 and G12, and not G9 | [`a-paused-writer-obeys-an-old-command`](a-paused-writer-obeys-an-old-command.md) |
| 31008227, without `Edits` | A gateway with an empty disk is not driven. It has the line's first files, and every copy that they name has been replaced. The simulator's operator probably should have given it new ones | |

## After the fixes

With all but the force's fix, 6 of the next 17,000 seeds failed. These are they, with two that were open above.

| Seeds | The product's fault |
|---|---|
| 31065231, 31035157 | [A spare's old report costs a switch its state](a-spares-old-report-costs-a-switch-its-state.md) |
| 31067244 | [A deaf spare makes a takeover late](a-deaf-spare-makes-a-takeover-late.md) |

The other five were the simulator's.

| Seed | What happened | Change |
|---|---|---|
| 31064613 | A late write opened a pump, which is the limit `a-late-write-moves-machinery-again`. A dose was accepted while the device was busy, and the watchdog shut the pump. The dose then sent its first opening, and ran for its time. The judge took that for a second | A watchdog's trip ends a dose only once its gateway has sent an opening, or has found the pump open. A story shows both cases |
| 31065337 | A sensor got a new unit, and the simulated sensors left it out of the next scan. A replaced writer then published its table without it | They tell of every sensor in that scan, as real I/O does. That moves the draws of every seed with revisions. Reading the code showed [a real race of that kind](a-replaced-writer-shows-a-table-with-a-hole.md) |
| 31043294 | A holder whose log is behind its state keeps an earlier file's value, which the judge allows if the parent state had it. The alarm had been removed and put back. The judge carried that parent past those revisions, and the gateway by way of them. The new limit had never been in use | It takes the parent that the step began from. Only the seed shows this |
| 31058216 | After a blackout the holder was elected twice in 5 ms, and made an approximate start each time. The spare had restarted 2.4 s before, and was still waiting for its floor | A spare that has yet to say that it is ready counts as unheard, until it has had a majority in reach for its silent start and 2 s more. Counting the half second after that too would have hidden 31017683 and 31045580 |
| 31065487 | The spare's clock stood still, so it sent no beacon, and the claimant's ran ten times too fast | A gateway whose clock stands still counts as unheard |

The last two have only their seeds as tests.

## After the freeze

Of 50,000 fresh seeds from 32000000 at 6b5bdc79, 19 failed. Nothing was changed for them, in the product or the judge.
Each was also run at 689c3dcc, from before the day's fixes. Where that run parts from this one long before the failure, it shows nothing, and the last column says "other draws".

| Seeds | What happens | What it is | At 689c3dcc |
|---|---|---|---|
| 32014675 | [A lagging holder drops a force](a-lagging-holder-drops-a-force.md), and the next takes it again | New: `a-lagging-holder-drops-a-force` | Fails |
| 32015017 | [A survivor shows a write that control has given up](a-survivor-shows-a-beaten-write.md) | New: `a-survivor-shows-a-beaten-write` | Fails |
| 32010052, 32022616, 32026428 | After an outage of the majority, a new holder does not wait for a pair's second answer. The third was not traced, but its two runs part just as the shorter wait ends | `a-pair-forgets-needlessly`. **A regression** of [the fix for a deaf spare](a-deaf-spare-makes-a-takeover-late.md) | Pass |
| 32001596 | A token is given and never drives, and the spare is starting, as in 31031860 | `a-pair-forgets-needlessly` | Fails |
| 32009640 | The holder's clock stands still for 12 s. It switches to the spare, which rejects every command and restarts twice. It then begins afresh at the first writer | The same | Fails |
| 32017069, 32037548 | A claimant's clock runs ten times too fast, and both gateways of a pair write, as in 31011736 | `a-paused-writer-obeys-an-old-command` | Fail |
| 32027654, 32029594, 32032380, 32047762 | A change of copies has asked for its joint step. Copies restart, and nobody drives for 6 to 9 s, until another that is down has come back. That looks like the limit `a-restart-waits-for-a-copy-that-is-in-sync`. Whether the copies or the judge are wrong was not traced | `rare-storms-are-late` | Fail |
| 32023560 | On a lossy network a gateway misses two revisions, and the holder is then cut off from the log. That gateway has no command for 2.4 s, and takes the revisions only as the cut heals. Why it had them from no other copy was not traced | The same | Other draws |
| 32031964 | On a lossy network, a copy restarts while another is down. Output stops for 2.3 s. Not traced | The same | Fails |
| 32031705 | After a reseed from an empty disk, a copy gives a point's initial value both as `value` and as `unsaved`, though nobody wrote it. The value is right. Why it was marked was not traced | Not decided, and has no test | Fails |
| 32003265 | A watchdog has shut a valve, and the first write after that is held up. The second brings two steps on a noisy meter: 1.2%, where the judge allows 1.13 | The judge's error | Other draws |
| 32016813 | A pair switches twice with no command obeyed, and goes on from the steps of the first of those turns. The judge counts their scans as old, since it excuses only the last turn's. The command's own scan was 347 ms old | The judge's error, by a reading of the trace | Other draws |
| 32038353 | With no commands, a gateway restarts five times. The last life feeds the watchdog, and loses its power before its safe values arrive. The watchdog trips 40 ms later than the judge allows, since that gives all lives one hold. [The guide](../../docs/modbus.md) lets each restart put it off | The judge's error, by a reading of the trace | Fails |
