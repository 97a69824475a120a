# A second reading for 0.2.0

**Choice.** A reader who wrote none of this release compared every test, judge and model with those of 0.1.0, and ran the independent recorder on it. What a check had lost was put back.
A dose that no copy's clock spans stays `unknown`, though that recorder counts it as a breach.

The tests were matched by name and body, so that none inside a crate was missed. The changes that came with [floors](floors.md) had a reader of their own; here only their rows of the limits, and their edits to other stories, were read.

## What had been lost

| Check | What the change did | Now |
|---|---|---|
| `pieces_of_any_number_and_length_crash_nobody_and_take_bounded_room` | It went with its file, and the fuzzer lost its pieces too. But a peer with the key still reaches the same decoder, through the session | `fragments_of_any_number_and_length_crash_nobody_and_make_no_message_that_is_too_long`. It found nothing |
| `a_saved_value_that_is_no_number_or_far_out_of_range_stops_no_holder` | It expects the span's end, which is right. But the point begins at the low end, so two of its three lies would pass if they never arrived | It checks the version too |
| `however_much_waits_only_a_window_of_it_is_in_the_network` | It counted only pieces, since polls are new. So nothing bounded polls or receipts | The old bound again, with one poll for each peer |
| `pieces_that_something_later_has_overtaken_are_in_no_queue` | Its successor is about polls, and lacks the cases of a slow answer and of another peer's | They have a test again |
| The two stories of `deep_queues` | The queue that counts as the known cause fell from 1,000 ms to 500, so a new way of failing passed for the old. Their limit of 2 s was never touched | Both pass, and the label is gone |
| `a_dose_does_not_count_as_open_while_its_device_throttles_it` | It was renamed to its opposite, together with its neighbour | It has its name back |

## What is as strict as it was

| Check | Why |
|---|---|
| `a_start_and_a_dose_go_by_a_chain_of_loops`, whose loop tracks to 30 and not 0 | With 0 it fails only by `bump` at the line's first command, at 1.6 s. The file asks for that move, which used to come a few cycles later, where the judge allows any. The chain passes on modes and not outputs, and the story's assertions are the same. Teaching the judge to excuse it would have weakened every other story |
| The simulator's judge of doses | It judges at `action_unconfirmed`, the moment at which it used to see `action_done`. A later `action_done` for that id is skipped once, and a new run of the id is judged anew |
| The story of short datagrams, which is gone | The simulator has no heartbeats on the points' port, so it could never have passed. The same fault is now made on real processes, and the 5 s are asserted for the table of links and the lease port |
| A dose whose gateway restarts before any copy is back, now `unknown` | That is the fix for a frozen gateway |
| Backups and restores under a token; the audit of a bare copy of a log | Each asserts the refusal that closed its issue. A single bare log still passes, and the audit says where it ends |
| Stories that became limits | They keep their faults and timing, and assert what the page says |
| Stories that admitted a gateway, or needed one that waits | They keep their waits and assertions. Three now place by hand the wait that they used to get for nothing |
| The simulated network | It uses the real transport's fragments and spares. Loss, delay and queues are the same. With two networks, or several fragments, no datagram is repeated |
| The models `release` and `handback`; the audit's and the outside check's rule for resuming | They have more cases, or fewer exceptions |
| `removed-rules.toml`, `failed-seeds.txt` | Four rules follow their code, and those of a gateway's start went with their mechanism. No seed changed, but new timing tells each seed's story anew, so a recorded seed may no longer reach its bug |
| `survey_of_detection` | It is a measurement. Its gap now runs from the last command, so its figures do not compare with older ones |

## The limits

Each row of [the page](../../docs/limits.md) was planned as a limit, but for these.

- **`a-frozen-gateway-overdoses-unawares`** also covers a sound clock that stays out of reach. Every node that the gateway hears then sees a sound dose beside a dead copy, so that stands.
- **`a-second-lost-disk-hides-a-generation`** stands: no node in reach remembers the token.
- **`an-old-state-passes-for-exact`**, and a token that is below the era of a gateway which it leaves out, **are prices of a choice.** Release 0.1.0 avoided some of those cases, by making gateways wait, so they are not beyond every design.

## The outside check

The recorder is not in this repository. It now judges 57 promises. Each run had a new seed and a development build, on a machine with a load of about 100 on 32 cores. None was repeated or left out, and no verdict was void.

| Seed | Build | Faults | Held | Sound doses called `unknown` with no gateway down |
|--:|---|--:|--:|---|
| 81001 | with the table of links | 680 | 55 | none |
| 81002 | the same | 601 | 54 | one as every copy restarted. One more, under heavy loss, was never asked about |
| 81003 | and floors | 674 | 54 | two as every copy restarted, and three under heavy loss |
| 81004 | and the new repairs, and the fix below | 661 | 54 | one as every copy restarted |
| 81005 | the same, with only heavy loss, for a minute | 56 | all 45 that it tested | none of 221 |

Two promises broke in each full run, as they do in 0.1.0: a point that an actuator follows overtakes a stop, a start or a move that was saved first, and `a-failed-write-can-land-late`. The third is the answer about a dose.

**A sound dose was called `unknown` too early.** Under 50% loss the first question was lost, so only the copy that had started the dose could vouch for its beginning. But a copy that no question had reached was not waited for, and the first answer from another made the verdict final.
Such a copy now gets 2 s, which holds up no other answer. The story is `the_only_copy_that_can_vouch_for_a_dose_is_waited_for_though_not_for_ever`.

Simulated doses of 0.1, 1 and 8 s that ran for their time, and were `unknown`, of 90 in each cell, before and after that change. Half the faults strike just as the dose starts.

| | Healthy | Lossy | Congested | Saturated |
|---|--:|--:|--:|--:|
| No fault | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| The gateway is cut off for 1.2 s | 2, **0** | 2, **0** | 10, **0** | 17, **0** |
| The holder dies | 0, 0 | 0, 0 | 3, 3 | 5, 5 |
| Clocks are 20% apart | 0, 0 | 2, 2 | 0, 0 | 0, 0 |
| Both of those | 0, 0 | 10, 10 | 6, 6 | 6, 6 |

**If every copy restarts during a dose, it is `unknown`.** The records show all three, or all five, killed within 50 ms in the middle of each such dose. The recorder's rule allows `unknown` only beside a gateway's outage, and was left as it is.
A restarted copy could vouch by its machine's clock, if that machine has not rebooted. That was not built: no clock is now compared with another process's, and the types keep it so.

Three doses were `done` at one copy and `cut` by `gateway_restart` at another. Their gateway had come back on an image from the middle of the dose. That `cut` allows for a longer run, so the recorder accepts both.
