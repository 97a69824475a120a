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
| 31048883 | A spare starts approximately on revision 5, after its partner had obeyed 6. The new holder took up 6 only 50 ms later | `a-takeover-in-a-storm-uses-old-values` |
| 31043294 | An alarm's limit is an earlier file's just after a takeover, amid six revisions in a second. Not traced | The same |
| 31017683, 31031860, 31035157, 31045580, 31048094 | A pair starts approximately where the judge allows no such start. Not traced | `a-pair-forgets-needlessly` |
| 31004980 | The queue between a holder's threads takes 3 s, so a pair's spare changes over before the holder's driver does. The holder calls it, cannot command it, and keeps its lease through the other pair. Output stops for 2.65 s | `rare-storms-are-late` |
| 31011736 | A claimant's clock runs ten times too fast, and both gateways of a pair write. The judge excuses G2 and G12, and not G9 | [`a-paused-writer-obeys-an-old-command`](a-paused-writer-obeys-an-old-command.md) |
| 31008227, without `Edits` | A gateway with an empty disk is not driven. It has the line's first files, and every copy that they name has been replaced. The simulator's operator probably should have given it new ones | |

## After the fixes

With all but the force's fix, 6 of the next 17,000 seeds failed. None of these is traced, or has a test.

| Seeds | What the judge says |
|---|---|
| 31064613 | G8: a pump opened again. A late write had opened it just before a dose, and its watchdog then tripped |
| 31065337 | G6: a paired sensor lost its version, just after two revisions |
| 31067244 | G4: a pair had no output for 3.7 s |
| 31058216, 31065231, 31065487 | G9: an approximate start that it does not allow |

The first three fail without the fixes too.
