# The last outside check of 0.4.0

A model that had written none of the code ran the record of promises once more, on real processes of commit `681e3785`, in the dev profile.
Other work shared the 32 cores, so each run has its load. Only `checks/outside` is in this repository. Every run is below, and none was repeated to make it pass.

## The runs

| Run | Seed | Load | Verdict |
|---|--:|---|---|
| The record of promises: 6 lines, 260 s, about 640 faults | 542978646 | 94 to 276 | 57 of 57 held |
| | 874982101 | 10 to 134 | 57 held |
| | 95404418 | 10 to 41 | 57 held |
| A mixed load with forces, records and revisions: 4 lines, 120 s | 249501255 | 94 to 276 | No breach |
| | 611646188 | 166 to 276 | No breach |
| | 732018534 | 65 to 166 | No breach |
| The 36 scripts of the bugs that were known beforehand | | 33 to 65 | All sound |
| 15 scripts of later outside tests | | 10 to 33 | All sound |
| 12 doses and motors' starts behind a pair | 25298 | 92 to 276 | Sound |
| 4 batches whose feeds take turns | 71183 | 89 to 224 | Sound |
| Revisions under faults, 90 s | 86765 | 23 to 69 | Sound |
| Old moves by hand | 99440 | 10 to 23 | Sound |
| 10 starts over OPC UA | 57164 | 69 to 89 | **One was taken back** |
| `checks/outside/run --paired`: 3 lines, 2 min | 4101 | 20 to 41 | 14 held. **R4 broke** |

## A revision takes back a start

A start got `Good` just as a revision was applied, its amounts were then written 40 times, and no batch began. Nothing moved.
With that story played every time, it showed in 3 trials of 36. It showed in none of 18 with no revision, and in none of 36 with one later write.

From reading, the cause is that every revision makes the log forget a start's amounts. [The fix](../bugs/a-later-amount-hides-a-start.md) admitted that, but its known issue had been struck whole, and a passing test asserted what was left.
Two readers, this one included, had accepted that test. It is now the known issue `a-revision-takes-back-a-start`.

## A pair still loses a cycle

R4 asks for gaps under 200 ms. This seed [had broken it at a load of over 200](an-outside-check-of-the-last-changes.md#the-record-of-promises), with 5 gaps of 94. With far less load it had 3, from two faults. Neither was a wrong output.

| Fault | What the record shows | Not proved |
|---|---|---|
| A writer is muted during a dose: 200.5 ms | Its partner obeyed the due cycle at 165 ms, and wrote the heartbeat, but not the loops' outputs. Those came with the next cycle | Why that first command wrote no outputs. The other pair was on time throughout |
| The holder's machine dies, 3.9 s after a network's repair: 301 ms at both racks | The successor was elected some 230 ms after the kill, and drove within 1 ms | Patience may still have been long from the last minute's faults. The record does not have it |

The guide to pairs says only that a switch *usually* loses no cycle, and R4 wants an idle machine, which this was not. But load alone is no longer a good explanation. R4 was left as it is.

## The second reading

| Test, judge or limit | Ruling |
|---|---|
| B8 lets a force that ran out join a batch that has just ended | **Refused:** any number of such rows passed, of any date. Accepted once it took only one row for each force that was asked for, at its expiry. That is one row wider than at first, and no guide forbids the row. Seed 4102's kept record passes |
| The swarm skips an override that has already gone | **Refused:** any might vanish unseen. Accepted once only a stop's mark may |
| A start whose amount a revision has made the log forget | **Accepted wrongly,** as above. It now has `still_fails` |
| The model's `kept_entry` | Wider, and right: the same entry had the same excuse until a reseed gave it up. It also reaches a value that a survivor finds after a reseed. Stops are judged as before |
| A move that is saved as control loses its memory; the water of a timed dose | Stricter |
| A refusal with no majority | Its old premise is gone, and the new test uses real processes |
| A holder's clock that races through a writer's permit | It no longer asks that a true alarm stay off. All else is the same |
| The only witness of a dose; the console's routed pages | Only the setting-up changed |
| `a-cut-off-holder-forgets-old-stops` | A choice, though no limit of physics. It errs toward rest, and its test has both sides of 64 |

## Fresh seeds

The developers ran these afterwards, on the last change of the product's code: `scripts/simulate --from 77000000 --seeds 12000`. Two failed, and there was no time to trace either.

| Seed | Promise | The audit says |
|---|---|---|
| 77009044 | G5 | A copy showed `T4-HS` = 66 as unsaved, which nobody wrote |
| 77011560 | G4 | A gateway had no computed command for 2,596 ms |

## Not run

- Two changes of the product that landed later: to how a dose's feeds share a timer, and to how `baton up` locks the manifest.
- A release build, an idle machine, more than six lines, and `checks/outside` in its plain form or with `--kettles`.
- The scripts without their triggers, and the other five shapes of timed feed.
- The record has no rule for 193 of its 250 promises.

The first build did not link, from a spoiled incremental cache. The programs were built without that cache.
