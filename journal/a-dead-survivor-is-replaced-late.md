# A dead survivor is replaced late, if the majority rests on a restarted copy

**Still open.**

**Showed.** Of 3,000 random stories in which a survivor stopped, three were driven again too late. Two took about 2.1 s on the congested network, and one 3.9 s at 10% loss, on a line of four. All had drifting clocks, which the fault does not need.

**Cause.** A copy that has caught up asks for pre-votes for as long as it hears of a token, and a [stand-in](a-majority-stays-dark-after-a-token-has-ended.md) ignores them until the survivor's lease has run out, which takes up to 1.2 s.
By then the asker may have slowed to one question in 400 ms (`overdue_retry`), and the survivor's death does not hasten it. So each lost datagram costs 400 ms. After 800 ms it also starts afresh and forgets its backers, so that two stand-ins must both answer within two tries.

**Fix.** None has been tried. The asker could count its wait anew from when the gateways say that the survivor has stopped.

**Test.** `a_dead_survivor_is_replaced_in_time_however_long_its_successor_has_been_asking`, in `stories/standing_in.rs`, is expected to fail. One link is down until 1.7 s after the death.
A copy that has only just begun to ask is in time, and one that has asked for 10 s takes up to 2.1 s. The audit does not notice, since it cannot tell when a token ends early.
