# What other draws found in takeovers

**Showed.** Each of the first five `STORY_DRAWS` failed between one and seven stories, of thirteen in all. We traced every datagram of each failure.

| Showed | Cause | Fix |
|---|---|---|
| Under a stream of recipes, 4 takeovers of 240 were late at a restarted gateway | We had blamed the size of entries. In fact a copy that had been cut off for 3 s was elected, with five recipes to fetch, and soon handed the line on. It called itself out of touch only after 2.5 s, and voters held that against it for only 400 ms | It says so after 1 s, and the others have until the takeover is overdue. None of 240 is late, and the p99 fell from 2,013 ms to 1,352 |
| A deaf successor was replaced half a second late (seed 7001435) | A restarted copy that it could hear gave it a vote that could not count. So it asked afresh, with a new stamp, and bound the voters that it could not hear for another lease | It asks afresh only if the void votes would complete its majority |
| A returning majority lost a cycle | Its first lease quoted the token's fence, so the gateways refused its command. The next lease came 2 ms later, and the command waited for the next scan | The command goes again with that lease |
| A gateway was dark for over 0.9 s after a long spell, in 24 runs of 400 | Its lease had run out. While the holder renewed that, a rival took the line | Such a command begins the complaints afresh, once. 5 of 400 |
| A state took 0.9 s to arrive, and a long probe 0.6 | Each of several losses in a row cost a round trip to find out | After one loss, pieces go again in place of polls, and two probes are kept on their way. The p99 for a lost gateway on the saturated network went from 1,748 ms to 1,722, which may be chance |
| A copy took over a second to fetch a batch | It kept to a source that it reached only by a detour, though nothing had come from that one | Only a source that has begun to answer comes before a direct one |
| Under that stream of recipes, 1 takeover of 1,200 still took 2,164 ms | The new holder's catch-up had begun before its election, and crept behind shorter messages. The question that would have given it precedence went only every 0.3 s, and one was lost | A copy that comes to drive during a fetch repeats it at the usual pace. That run takes 1,688 ms, and the worst 1,741. The p99 hardly moves, from 1,417 to 1,406. Newer recipes for the holder can still pass its catch-up |
| Displays converged late after congestion | With no commands, the gateways held them back for 2 s of the 3 | They do for 1.2 s, unless the network is narrow |

Three stories were wrong. One waited for a copy to win an election that it always tied, since both copies canvassed in step. In another, a meter's noise alone could move its valve by more than a bump.
The third had a copy forge its own write, which comes to nothing if that copy leads.

**Test.** Those stories, `no_takeover_under_a_stream_of_recipes_is_late_at_a_restarted_gateway` and `a_void_vote_brings_a_new_request_only_if_that_could_be_won`.

**Cost.** A copy that is out of touch, and alone could drive, waits 400 ms longer. A state that has lost a piece may go several times.

## Beside a restarting standby

With the default draws, 3 runs of 120 were once late, at 2,004, 2,011 and 2,126 ms, where the story allows 2. Each had lost a third of a second or more on the one link between the two living copies, which is [the limit](loss-after-a-waited-lease.md).
But the starting copy repeated its question only every 50 ms, while the claimant's requests came three times as often. It now asks again at each of those.
Over 1,200 runs the median went from 1,588 ms to 1,577, p90 from 1,710 to 1,676, and p99 from 1,876 to 1,858. One run was late before, and two after: long spells are as they were.

## Which draws were run

The aim was every story with each `STORY_DRAWS` from 1 to 16. **That was not reached:** a draw takes about twenty minutes of one core, and the code changed meanwhile. No draw but the default was run whole on the finished code.

| Code | Stories | Draws | Failed |
|---|---|---|---|
| 4a47a471, before this work | All 875 | 1 to 4, and parts of 5 and 6 | 3, 7, 1 and 5 stories, and 2 in half of draw 5 |
| 04dafd5f, with [one pacer](../decisions/one-pacer.md) | The 847 quick ones of 915 | 11 to 16 | The forged write (12, 13, 16) and the slow fetch (13, 16) |
| 188c9dcc, built just before its commit | Those two and six others | 2, 3, 7, 13, 16 | None |
| The same | 19 slow ones | 1 to 6 | Dense faults (3): [a sound disk passed for an old one](a-sound-disk-passes-for-an-old-one.md) |
| 82e7bcd8 | Dense faults | 3, and 7 to 16 | 8 and 11: [between two tokens](a-survivor-forgets-what-it-inherited.md#between-two-tokens), mended in 492c9be2 |
| 82e7bcd8 | 12 slow ones of bad networks and late takeovers | 1 to 6 | The busy network (6): [jitter passed for a narrow link](../decisions/one-pacer.md#the-measure), since mended. And the one below (3) |
| 82e7bcd8 | The quick ones | 1 to 10 | A recipe travelled twice (5): see below |

**Not mended.** With draw 3, `a_gateway_that_dies_during_a_takeover_on_a_saturated_network_leaves_the_others_in_time` took 2,113 ms in seed 24.
The dead gateway's lease was waited out, and for the next third of a second the new holder got nothing that another gateway sent. That is the same limit, but this story allows no late run in 400, so some draws fail it.

With draw 5, `a_recipe_is_saved_on_every_named_network_and_goes_to_each_copy_about_once` sent 54,809 bytes for each copy, where it allows 48,000.
The holder had the entry without its recipe, and fetched that from the leader. The writer, which knew nothing of this, began to send it 0.1 s after the leader did, and neither stopped.
This is the known issue `a-recipe-can-travel-twice`.

## When the log's leader dies

With 50 writes a second at three copies, and a recipe in half of the runs, the slowest write took 840 ms at the median and 1,465 at p99 on the congested network (400 runs), and 68 and 86 on a healthy one (100).
The slowest runs each had a spell of 400 to 650 ms on the one link that was left. A new leader's first messages backed off meanwhile, and now do not: 816 and 1,437 (200 runs).

The [4,010 ms on real processes](../decisions/measuring-the-log-and-pairs.md#the-pause-when-the-leader-dies) cannot have been one wait in the log, which gives a write up after 1,750.
A client gives a copy 4,000, and that leader had lost power, so the write was probably refused by the others and then tried there. We did not reproduce it.
