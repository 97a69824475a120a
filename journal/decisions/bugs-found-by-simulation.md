# Bugs found by simulation

The simulator was written by someone who had not written the protocols, which had by then passed their own stories, the first drills
and two readings beside the model check. Seed numbers are those of the commit at which each failed: any change moves them.

## The shape of the simulator, and why

- **It stops a thread between any two effects.** A run halts when a node reaches a chosen path, with the rest of that step's effects
  undone. One mechanism gives the ambushes of the random runs and the `until` of the stories.
- **Faults are a set, not toggles.** After each change, the state of every link and host is worked out afresh from the faults in force,
  so they overlap in any way, and "heal a majority and leave the rest" is a filter.
- **The audit judges.** A second checker would have been faster to write around the simulator's own state, but this way 100,000 runs
  also test the audit. Its false alarms are below.
- **Small lines and short runs.** About 14 simulated seconds for 18 ms of one core, in the ordinary test profile. 100,000 seeds
  (395 simulated hours) took 111 s on 16 threads of a machine busy with other work, and none failed at commit `d7382bf`.

I expected the safety rules to break first, and was wrong. No seed broke G2, G3, G5 or G8 inside their conditions, and G1 and G6
broke only where nothing is left that could remember. Most
bugs were in G4, where the rules are timers and heuristics, which the model check leaves out.

## Bugs in Baton

| # | Found by | What happened | Fix |
|---|---|---|---|
| 1 | seed 33 never ended | A holder that was asked to stop **looped for ever** in its drive thread once its successor had fenced. It ordered a handover, which asked to be woken at once, and was dropped as out of date | The order is renewed inside the step, without a wake-up |
| 2 | seed 29 and about 50 more of the first 3,000 | Reseeded copies reached Serving and never voted. The drills and a reading found it in the same minutes | The survivor's word restarts the vote |
| 3 | seeds 466, 737: G4 | With `wait`, a holder that had lost one gateway was waited out, after 800 ms of hysteresis. A drill found it too | Only a failed holder is waited out |
| 4 | seeds 1163, 1360, 1550: G4 | A claimant that kept its voters but **lost the gateways** was sheltered from rivals, and was promised a new lease every cycle. Output came back 2.5 to 3.6 s after a majority could have driven | Until it is obeyed it probes the gateways, and asks for nothing 200 ms after the last echo |
| 5 | seeds 6243, 12577: stuck for good, and G4 | A claimant that could not **hear** enough voters was sheltered just the same | Shelter ends about 150 ms after the voter first signs. A line with no open window is fenced even under `wait` |
| 6 | reading, after 4 | A holder quotes a dead gateway's last stamp for 1.2 s, and each quote renewed the promise: 2.7 s in which no fence could help | A promise is renewed only by a newer stamp. This touches a safety rule: the lease counts from the stamp, so the first promise covers it |
| 7 | the story written for 6: 2,051 ms | The claimant learned at its canvass which gateways were under promise, and never again. So it did not fence when the dead one's promise ran out | Voters repeat that with every lease that they put off |
| 8 | seed 46425: G4 | A new epoch's first lease quoted a gateway that had died a second before, and so bound the voters to it afresh | A gateway is first quoted only within 200 ms of being heard. My first fix counted unsigned requests as having quoted it, and the seed still failed |
| 9 | seed 8908: outputs frozen for good | A token began 2 ms after its survivor had been elected by a returning majority. The token's refresh displaced the majority's, which was never answered | The later epoch's refresh stays |
| 10 | seeds 7029, 400: a new dose ended `unknown` | A straggler from a gateway's last life passed for its present one. The first fix, to ignore any other life for 300 ms, made it **more** common (11 in 30,000 seeds, from 2 in 10,000): a stalled copy reads the old life's backlog first | Only the life just superseded is ignored |
| 11 | seeds 18482, 21961, 36380, 65464: G4 under `wait` | A holder that cannot get its setpoints falls silent by design. It did so one gateway at a time, and also renewed for a gateway that restarted, so its lease outlived its output | It stops everywhere at once, and renews for a newcomer only while it serves someone. A holder that had long lost a gateway is fenced |
| 12 | seed 9310: G4 | A copy said that it voted while its vote waited for a stalled disk to raise the ceiling | Its status says that it waits for the disk. The gap itself remains: a bare majority with one stalled disk, just after a restart has made the epoch jump |
| 13 | a story, tried while deciding what a healed majority owes | A holder whose point thread stalled kept the line on old setpoints. A saved write had had no effect 30 s later | It offers the line to a copy that is in touch. Every seed now requires saved setpoints to take effect, whoever holds the line |
| 14 | seeds 115063, 135619, 213121, 237717: G4 under `wait`, up to 2.5 s. All lay beyond the first 100,000, which were clean by then | A holder that had lost **most** gateways counted as failed, and was waited out while the rest renewed its lease | It is fenced if any gateway is seen to obey it |
| 15 | seeds 5701, 13845, 25905, 40847, 84670, once 13's check was in | A holder that **heard** a majority on the point plane counted as in touch although nobody heard it, so it could never fetch a write that it had missed | Heartbeats say whether their sender hears the recipient |
| 16 | seed 45382 | A copy whose points were cut off held the outputs, fell silent, and won the election again, every 2 s for ever | Voters that are in touch try for 400 ms before they back one that is not |
| 17 | seed 8682: G4, by 2 ms | Renewals that had been 4 s in the network bound three voters to a life of the gateway that had long ended, which no fence can release | A voter ignores a lease if it hears another life of every gateway quoted |

The last several were each found only after an earlier 100,000 had been all but clean, and most need `wait`, a partial partition and
slow clocks together. So expect a few more failures of G4, by tens or hundreds of milliseconds, in each further million seeds.

## Where the design's promises end

Two kinds of failure seemed beyond mending, because nothing is left that remembers. The checks were narrowed for exactly these.

- **A token's epoch is on few disks** (seeds 1597, 3171, 13046: G1). A survivor drives a line's only gateway, and then both lose their
  disks. That is one copy and one gateway, so within G1's conditions as first written, and the majority goes on below the token's epoch.
  Only the arbiter remembers. The storm no longer takes both disks until a majority has driven after the token.
  Nor does it give a gateway an old disk in that time (seed 137443): with no sibling and no survivor in reach, it cannot tell.
- **A survivor's sensor versions** (seeds 1841, 20287, 53496: G6). A survivor has no majority to save a gateway's incarnation, so across
  its own restart a version can fall, although the value is fresh. Showing no version would have kept G6 to the letter, and broken
  clients that expect one. The audit exempted these reads across a restart, as it did a survivor's written points. We were wrong that
  this could not be mended: [most of it since has been](a-survivor-that-restarts.md).

## Checks that were wrong

| Seeds | The false alarm | The change |
|---|---|---|
| 76604 | G3. The audit took a voter that was first stalled and then cut off for unheard throughout. But a request had waited in its socket | A stall does not count against the messages that go to the stalled node |
| 86869 | G3. A clog was recorded as a cut, and then delivered the vote of a copy that had since stalled | Such a clog is recorded as a delay |
| 30931, 50635 | G3. A thread woke and was ambushed in the same nanosecond, so two stalls touched on the record, with a vote between them | A healed thread wakes 1 ns later |
| 3206 | G4. A gateway was suspended during its silent start, which rightly does not run meanwhile | Its two leases count from waking |
| 87270 | G7. A survivor's write got no answer, and was recorded as one that a majority might have ordered | It is recorded as a survivor's. A drill cannot know this, so the same false alarm is possible there |
| 1724 | The last dose of a run had to be done, but a straggler from a life that the copy had never heard still made it `unknown`, which G8 allows | Another id may follow, only while stragglers can still arrive |
| 28488 | An open window. A gateway that a token had left out was reconnected, and obeyed a majority while the token stood elsewhere. G2 and the audit exclude that, and the simulator's own check did not | The same exclusion, for that token and that gateway |
| 44164 | G6. After its token ended, a copy showed a sensor from an incarnation that no majority had saved, and rightly marked it `unsaved`. The recorders passed that mark on only for written points | They pass it on for all |

## What removing the rules taught

Of the first 44 removals, 33 failed within 3,000 seeds. One more sharp check, that no older window is *open* anywhere whether or not it
is used, caught two of the rest: half the drift margin, and the wait after a token. The other nine were given stories, since they need more
coincidences than chance reliably supplies. The order of the silent start took five copies, a stopped clock and three restarts. No rule proved redundant.
Rerun the table after a change: fix 8 quietly stopped one story from reaching its rule, and only the table showed it.
[The table](../../checks/sim/README.md#removed-rules) has them all.

Three rules of the point plane had escaped every test, and each now has a story. None is redundant. Without the ledger's promise, two copies that hear only a third
save different records for one id. Without merging in one round, a copy serves on a snapshot from before a write and another from an emptied disk. And with two snapshots'
chunks mixed, a copy shows half a batch. The other half of that last rule, which drops a late chunk of the earlier snapshot, got its story later.

## One more, after later changes

The same 100,000 seeds, rerun after the changes for congestion and Modbus, failed once (seed 93000, G4: 2.08 s after the heal). A renewal that was
2.3 s late reached a voter after its holder had given the epoch up, and bound that voter for a whole lease to a gateway that had died meanwhile.
Our first fix judged the request by the gateways' stamps, and did not work: the dead gateway's last reports had been delayed too, so its
quote still looked young. But the holder's own stamps date it exactly. A voter now ignores a request that is a whole usable lease older than a
canvass by the same life of the same copy. Refusing to sign is always safe.

Then 50,000 seeds that had never been run, from 1,000,000, failed once (seed 1037748). A survivor restarted with unsaved writes, and surveyed two
of three peers while it was still catching up, so that it did not count toward the majority itself. When it did, nothing looked at the survey again. It went on
showing its value, marked `unsaved`, while the plant ran on another, until the fourth copy returned. The survey is now checked at every tick.
At about one find in 100,000 new seeds, there are more to come.
