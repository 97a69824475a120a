# An outside check of overrides, and of the last wrong answers

Four outside tests, by models that had written none of the code, each met one part on real processes and judged at the device. Other work shared the 32 cores, at a load of 40 to 330. Their scripts are not in this repository.

## What they found

| Part | Finds | Fixed | What held |
|---|--:|--:|---|
| The language, `RETAIN`, rollouts, records and the console | 21 | 21 | The migration from a real 8d373c71 and its undo; the alarm journal; files as people type them |
| Pairs and tokens | 5 | 4 | Cable flaps; removed outputs in 60 rounds of faults; epochs with empty and copied disks |
| Batches | 14 | 14 | Ten forms of several feeds through blackouts; a shared pump; recipes' units |
| Overrides | 8 | 7 | Twelve runs of storms and races of its own |

The overrides' eighth is now in the guide: a dead survivor's stop can be saved without the rest of its write. Four of the others opened a valve or lifted a stop, and one was a regression, in which a survivor's emergency stop got 202 and was never obeyed.
Each of the four testers had its first find within 15 minutes. **So the fixes, which nobody new has tried, probably have more.** The generated tests of batches had just passed 10,000 fresh seeds, and had none of the 14: most were in forms of logic that they do not write.

Three more bugs came from tests that failed now and then: [a repeat taken for new](../bugs/a-healed-copy-takes-a-repeat-for-new.md), [a retired voter](../bugs/an-apply-counts-a-retired-voter.md), and a takeover of 2.15 s beside a half-working link. Each had looked like noise.

## The record of promises

On a development build of 24744641, just after overrides landed. The seeds were drawn at random, and every run is counted.

| Check | Seed | Faults | Writes | Rules held |
|---|--:|--:|--:|---|
| Six lines, five minutes | 258119157 | 649 | 98,531 | 57 of 57 |
| | 804096933 | 627 | 100,710 | 57 of 57 |
| | 301978993 | 654 | 98,317 | 56: P57 broke once |
| The mixed load | 5181423 | 186 | 21,351 | 29 of 29 |
| | 402562403 | 172 | 23,475 | 29 of 29 |
| | 89740343 | 185 | 24,065 | 27: both rules of P214 broke once |

**P33 and P28 held in all three.** P33, that a sound majority takes every write, had broken on every seed before.

- P57 was one status of 298, which said `degraded` while a copy doubted its leader for some 50 ms. A copy now says so only after 0.5 s.
- P214 was a force that a token had ended, and that came back with the majority. 8d373c71 has that too. It is fixed.
- The mixed load's judge crashed on a survivor's record that had no version, so those three were judged with one line adapted. [The record now has one](a-survivors-table.md#when-a-write-is-recorded).

Of 48 stories of old bugs about saved writes, stops and survivors, 47 were sound, and one tells nothing. Two more need another release, and were not run.

## After the fixes

Another model ran the same checks, with no judge changed, on 45f959cf. Three fixes landed after that: of feeds that a gateway reports as unconfirmed, of a second read-back, and of a regression behind pairs. **No outside check has met those.**

| Check | Seed | Faults | Writes | Rules held |
|---|--:|--:|--:|---|
| Six lines, five minutes | 814657425 | 630 | 99,928 | 56: P40 broke in 1 case of 12,547 |
| | 634227986 | 638 | 102,616 | 57 of 57 |
| | 121902587 | 636 | 99,548 | 56: P57 broke in 2 of 329 |
| The mixed load | 492891975 | 188 | 21,567 | 28 of 28 |
| | 962605652 | 177 | 21,758 | 28 of 28 |
| | 678276647 | 175 | 22,410 | 28 of 28 |

- P40 was a dose that ran once and ended as `unknown`, after its holder was killed under 10% loss. By reading, no copy's clock vouched for all of it, which is a rule of 8d373c71 too. It is open.
- P57 was a line that said `degraded` while a reseed had left overrides listed. That is meant, and the rule is older than overrides. One as strict would excuse it only while those points are listed, and nobody has written it.

The 36 stories of writers, amounts and untrue programs were sound, with and without their triggers. So were 47 of the 50 scripts of the four outside tests. The other three are known issues.

Three of 3,000 storms then showed that two of the fixes behind pairs let a valve leap from its safe value. The fixed seeds of CI had passed. That is fixed, and those seeds are kept.

## Storms that were not traced

Some 19,000 simulated storms ran on the way. Seed 10681 was [a bug, and is fixed](../bugs/a-spare-keeps-a-frozen-holder.md). Seeds 1502 and 17147 were late, by 0.35 and 4.7 s, amid revisions and a change of copies. Seed 20080 [was the limit](../bugs/two-storms-with-two-writers.md) `a-paused-writer-obeys-an-old-command`.
They belong to builds between ff3a5110 and 24744641, and any change of the wire moves them. **The sweep of 100,000 seeds has not been run.**

A third, seed 80 of the usual hazards, was 0.1 s late on one later build, and passed once a report had grown by a byte. It has a restarting copy on a congested network, so it may be `a-starting-copy-backs-a-claimant-late`.
None of the three was replayed on its own build, or reproduced since. They are counted under `rare-storms-are-late` by their symptom alone.
