# A pair forgets needlessly

**Fixed, but for [a limit](../../docs/limits.md#two-faults-at-once),** on which [a second reader](../decisions/a-second-reading-of-the-redesigns.md#limits) agreed. **Found by** [the simulator](a-search-with-every-hazard.md), in about 1 storm of 7,000.

**How it showed.** A pair started approximately, with its alarm, after faults that should have left its state exact.

| Seed | Cause | Fix |
|---|---|---|
| 32010052 | The wait for the second gateway was counted from the lease, and was over before the first had answered | There is one deadline, counted from the first answer. It is the last that leaves control its 2 s, but at least one try and at most 0.5 s |
| 31017683 | With 10% loss, the holder switched before it had the writer's state | A switch waits for that state, until the same deadline |
| 31048094 | The holder chose once, and the spare's word came just after | It decides again until it has sent the first command |
| 31045580 | The last lease quoted a life of the spare that had ended, and so seemed to have let it write | The writer is told that no switch will come under such a lease, as it is for a silent spare |

The old wait judged the takeover's length by the last command that the answering gateway had obeyed. For a spare that was an old one, so a quick takeover passed for a slow one.
It now goes by that gateway's last command or heartbeat, from any holder. After an outage it goes by the new holder's claim: one try was too little for seed 32026428, with 10% loss.

**An outage of under 3 s still passed for a slow takeover,** so the spare had only its one try of 50 ms. Seed 32026428 showed that again when its draws moved: the network had turned bad during the outage, and the gateways, which time only commands, still called it quiet.
The haste is for a spare that cannot hear the new holder. So the 2 s now count from the last question that a ready partner has answered, if that is later: only a second failure can then keep the fence from it. A resting spare's announced silence no longer counts against it either.

| Outage, with the faults placed by hand | Approximate starts in 300 runs | Now |
|---|--:|--:|
| All copies lose power | 29 | 0 |
| The holder dies, and the standbys are parted | 22 | 0 |
| The holder dies, and the standbys are frozen | 2 | 0 |

We first meant to take a holder that had itself restarted for a sign of an outage. That covers only the first row. To wait half a second always would bring back [the late takeover](a-deaf-spare-makes-a-takeover-late.md).
A partner whose every answer has been lost since the outage began still gets one try, since it looks deaf.

The new draws made seed 2638 fail G10, which was the judge's mistake. A pair switched away and back, its holder was elected again, and it went on from the last command of the earlier turn, as G10 allows. The judge had looked for that switch only in the newest epoch.
That run also showed a real fault. A switch forgets the newest scan, so the returning writer's straggler was stepped after a later one. Had that step been obeyed, the readings would have gone back, and control's clock would have counted a cycle twice. Such a scan is now passed over, and the judge looks for it in every step. No step is then sent in the last turn, so the judge learns of switches from heartbeats too.

**What remains.** A token is presented and never drives, and the spare restarts. A token may drive one gateway alone, and only the spare could say that this one did not. It is silent for longer than control may wait.

**Tests.** `stories/pairs/short_outages.rs`, `a_pair_starts_approximately_only_where_the_promises_allow_it` and `a_new_holder_waits_for_the_writer_that_takes_its_fence_just_after_the_spare`.
`a_token_that_never_drove_costs_the_state_only_if_the_spare_is_starting` shows the limit, which G9 and the simulator's judge now name.
