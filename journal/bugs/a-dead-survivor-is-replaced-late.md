# A dead survivor is replaced late, if the majority rests on a restarted copy

**Showed.** Of 3,000 random stories in which a survivor stopped, three were driven again too late. Two took about 2.1 s on the congested network, and one 3.9 s at 10% loss, on a line of four. All had drifting clocks, which the fault does not need.

**Cause.** A copy that has caught up asks for pre-votes for as long as it hears of a token, and a [stand-in](a-majority-stays-dark-after-a-token-has-ended.md) ignores them until the survivor's lease has run out, which takes up to 1.2 s.
By then the asker had slowed to one question in 400 ms (`overdue_retry`), and the survivor's death did not hasten it. So each lost datagram cost 400 ms. After 800 ms it also starts afresh and forgets its backers, so two stand-ins had to answer within two tries.

**Fix.** Once the gateways say that a survivor's commands have stopped, the asker counts its wait from the end of that lease. Only the pace of pre-votes changes, and they commit nobody.

| Late takeovers | Three copies, 10% loss | Four | Three, congested | Four |
|---|---|---|---|---|
| Before, of 300 | 6 | 19 | 11 | 27 |
| Now, of 2,000 | 0 | 0 | 0 | 2 |

Those two are late by under 0.1 s. The survivor's lease is waited out, and [loss can take what that leaves](loss-after-a-waited-lease.md).

**Test.** `a_dead_survivor_is_replaced_in_time_however_long_its_successor_has_been_asking` and `a_dead_survivor_is_replaced_in_time_on_a_lossy_line_of_four`, in `stories/standing_in.rs`. The audit does not notice, since it cannot tell when a token ends early.

**Cost.** For about 2 s after a survivor stops, pre-votes go every 50 ms. That is 1 to 2 kB/s over 10 s, and up to 9% more lease traffic while a living survivor keeps missing its gateways.
It unseats no more living survivors: on the congested and saturated networks, a majority took over within 10 s in 24 of 1,600 stories, and in 28 without the rule.

**Tried.** On the congested line of four, keeping the backers too left 1 of 2,000 late, and also asking every 16 to 33 ms left 3. Neither was kept.
Nor was the same rule for a majority's holder that dies while a copy has long been asking: without it, the worst of 2,000 such takeovers took 1.6 s.
