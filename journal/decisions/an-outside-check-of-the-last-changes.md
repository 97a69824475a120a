# An outside check of the last changes before 0.4.0

A model that had written none of the code met each change on real processes, with other stories than its author's, and judged at the device. Other work shared the 32 cores, at a load of 75 to 480.
Some changes were met before they landed, on their authors' builds. The scripts are not in this repository.

## What it found

Each find repeated, was sound without its trigger, and was sound again with its fix.

| Find | What happened |
|---|---|
| A move by hand was still dropped | The holder and gateway died as `.MAN` was saved. A loop whose sensor had failed, and a cascade's outer loop, stayed at 60% and showed 5, with no alarm. They now take the move back, with the alarm |
| An overrun held no batch | A gateway's restart gave acid 4.3 s of 3. The batch held only if the phase had no second feed. An answer could make a carrier long in the same way |
| A rollback undid an older rollout | A list had changed one line, and its rollback took the others back to an old interlock |
| A rollback stopped at the fault that it mends | It took one line back, saw the old fault still latched, and advised a rollback |
| A local fix was lost with no warning | Two edits were in one row of the file. And `baton diff` missed a program's input at 500 for 100 |
| A dead line sounded no horn | One dead standby did. `baton revisions` also waited 13.5 s for a frozen line |

The first two lay just beside that day's fixes: another kind of loop, and another number of feeds. The walk that found the second first excused it, as time that no command could have stopped. It showed only on asking whether anybody had been *told*.

## What held

| Part | Stories |
|---|---|
| Doses and motors' starts | 156 under kills, freezes, a silent rack and up to 30% loss, with and without a pair |
| Timed feeds | 50 batches in five forms, with two faults each and true answers. Five more were long, as above |
| Starts over OPC UA | 25, whose amounts were rewritten up to 40 times, under a stall, a kill, a cut or a revision |
| Leftovers, lots and formulas | 8 orders of aborts, blackouts, reseeds, tokens and revisions. In 3 more the abort was cut short, and its batch kept the tank |
| A lost survivor's stop, lock-out, hold and abort | Listed, and then kept, dropped, restarted or blacked out. Nothing started by itself |
| The plant's page, in Chromium | Frozen, dead and cut-off lines. Typing stayed with its question, and an old question took no answer |
| An earlier test's seven finds | All sound |

## The record of promises

All four runs of `checks/outside` are here. None was on the release's own build.

| Run | Seed | Result |
|---|--:|---|
| 2 lines, 90 s, after the detector's changes | 4103 | 55 rules held, and none broke |
| The same, with only streams waiting for the beat | 4104 | 56 held, and none broke |
| 3 paired lines, 2 min | 4101 | 14 held. **R4 broke:** 5 of 94 gaps were 200 to 253 ms, at a load of over 200. It was not traced |
| 2 lines of kettles, 2 min | 4102 | 25 held. **B8 broke** for two ended batches |

Those two were read 0.15 s after their ends, and later gained a force's end. The force had run out 1.6 and 11 s before, amid faults, and its record is dated then. No line was lost or changed.
B8 allows a record a second to arrive, but went by its date. For that one text it now counts from the batch's end. That lets more through, and is its second such exception. If a third comes, have the record show a doubt while a force is overdue.

## The second reading

| Test, judge or limit | Ruling |
|---|---|
| O7 excuses a gateway with a spoiled disk | Sound. It needs both the recorder's knowledge and the words of `grant`, and is counted |
| B8 passes over a copy's note of doubt, and a force's end in a blackout | Sound. A line that goes or changes still breaks it |
| The simulator's judge keeps its reference through an overlap | Sound. The old command is still accused, and so now is a false alarm |
| The model lets a reseed's kept value take control back | Wider, but only by what the given-up entry could have done. Stops are judged as before |
| The water's bound in timed doses, and the moves at a loss of memory | Stricter |
| The only witness of a dose; a start's hidden amount; a refusal with no majority; the swarm's last overrides | As strict, or the premise is gone |
| An overlap within a round trip may raise no alarm | A limit: with no shared clock, just before and just after give the same messages |
| A survivor's count replaces a saved one | **Not yet a limit.** No node knows which value is right, but the merge can know that both sides moved, and says nothing |

## A wrong lead, and what was not tried

Twice a line did not recover from a frozen copy. In the run that was kept, that copy had died of a SIGHUP as the test's own shell ended. Some 260 more such rounds recovered.

Not tried: a gateway whose clock stops during a dose, renumbered trips, a damaged file of an ended batch, writes on two networks, and more than four lines.
