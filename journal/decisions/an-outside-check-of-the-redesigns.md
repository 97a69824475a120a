# An outside check of the redesigns

A tester who wrote none of 0.4.0 ran the outside checks on a development build of b651f8c7. They are not in this repository, and none of their rules, limits or line files was changed.
Other work shared the 32 cores, at a load of 17 to 133. Every run is counted.

**Result.** No regression was found, and no overlap, falling epoch, lost saved write or repeated dose. Two promises broke, and 0.3.0 (8d373c71) breaks both too:
a sound majority refuses some writes (P33), and a failed write can land after a `good` read has lacked it (P73). The second had not been seen in that release's check.

## The record of promises

Each run has six lines of real processes, under load and faults for five minutes, and judges 57 promises. The seeds were drawn at random.

| Commit | Seed | Stories | Faults | Writes | Reads | Requests for doses | Held | Broken |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| b651f8c7 | 711560 | 182 | 643 | 106,579 | 114,026 | 16,552 | 55 | P33 once, **P73 once** |
| b651f8c7 | 732324 | 182 | 626 | 109,329 | 113,150 | 16,933 | 56 | P33 twice |
| b651f8c7 | 761913 | 183 | 638 | 106,307 | 115,172 | 16,576 | 56 | P33 once |
| b56267f2 | 795749 | 187 | 632 | 114,371 | 111,106 | 16,489 | 56 | P33 once |
| b56267f2 | 529408 | 182 | 629 | 104,188 | 112,417 | 16,979 | 56 | P33 four times |

b56267f2 is seven commits earlier. A third run on it was stopped unjudged, to build with a fix that had just landed: it took a gateway's first start for a loss of memory. None of the checks that ran on it noticed that bug.
No case was void, and the checker was never held up for more than 0.5 s in a run, so the machine's load explains none of these breaches. P57, which broke once in 0.3.0, held in all five.

The mixed load ran once on b651f8c7, with seed 610485: four lines for two minutes, 196 faults, 38 tries at a token, 30 revisions, 23 unsaved halts and 23,509 writes. **All 28 rules held.**
So did the 27 that a trial of 15 s on b56267f2 exercised. That does not clear P28, which broke in one run of four in 0.3.0: `a-survivor-shows-half-a-batch` is still open.

### P33: a sound majority refuses a write

All nine breaches are the 503 of `a-lifting-write-needs-witnesses`, as all six were in 0.3.0. The redesign that would remove it has not landed.

### P73: a failed write lands after a good read has lacked it

Of five copies one was dead, one was paused, and one had a full disk. A write reached the other two, and got 503. Three seconds later the paused copy woke, as the disk was freed.
It answered a read with the old value, marked `good`, and 20 ms later another copy showed the failed write.

A script tells that story on the unchanged programs:

| The woken copy is read | b651f8c7 | 8d373c71 |
|---|--:|--:|
| once, as it wakes, and the disk is freed at that moment | 0 of 34 | 1 of 20 |
| over and over, and the disk is freed 50 ms later | **11 of 14** | **5 of 7** |
| over and over, from a second later (the control) | 0 of 7 | not run |

The first form was too narrow a race to tell the releases apart, and its control was sound in 14 of 14. The second shows that the fault is old.

The likely cause, which was not traced in the code: only a copy that holds an unsettled write marks its point `stale`, and a copy that lacks it is in step again as soon as it hears the leader.
The read's age is true, since nothing newer was saved. The guide to points allows this, and so does the limit `a-failed-write-can-land-late`. P73 asks for more than they do, and its rule stays.
For a user, a plain `good` read does not prove that a failed write is gone. Whether a confirmed read can be fooled in this way was not tried.

## Stories of old bugs

| Stories | Run | Sound | Show their bug | Tell nothing | Not run |
|---|--:|--:|--:|--:|--:|
| Programs and records that were untrue in 0.3.0 | 24 | 24 | 0 | 0 | 0 |
| Saved writes | 22 | 22 | 0 | 0 | 1 |
| Stops | 24 | 23 | 0 | 1 | 1 |
| History and records, on b56267f2 only | 24 | 24 | 0 | 0 | 0 |
| Tools | 21 | 21 | 0 | 0 | 1 |
| Field use | 21 | 21 | 0 | 0 | 0 |
| A user's trial | 10 | 10 | 0 | 0 | 0 |
| The earliest bugs | 116 | 115 | 0 | 1 | 2 |
| **All** | **262** | **260** | **0** | **2** | **5** |

The first three rows also ran on b56267f2, with the same results. Some stories are sound because Baton now refuses their file or command, and names the remedy.
One story of the console first lacked its browser's driver, and is sound when run with it.

- `a-viewers-searches-lock-an-operator-out` can no longer fill the records, as in 0.3.0.
- `realtime-drop-in-overridden` takes a `cp` command from the deployment guide, which now names two directories in prose. Installed in those, `realtime.conf` lifts `RestrictRealtime` for a copy and for a gateway, and without it both are restricted.
- Five need programs that were not built: two a next release, two the releases ade148a and a8ef3ef6, and one the project's test suite. So **no upgrade or migration from a real earlier release was checked here.**

## What this does not cover

The stories of writers, amounts, machinery, devices and revisions were left to other testers. The old stories were not run without their triggers.
The record of promises judges 57 of 250, and has no rule for what the changed guides newly promise. Commits after b651f8c7 are unchecked.
