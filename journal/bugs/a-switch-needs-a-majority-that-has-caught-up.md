# `baton switch` needed a majority that had caught up

**Found by** an outside test of [an earlier fix](an-order-undoes-a-later-one.md), which caused it.

**How it showed.** One copy was down and another had restarted. The line drove on, but `baton switch` failed with "cannot tell whether that key is new". Release 0.2.0 switched.

**Cause.** The command always sent a key, and a copy that is out of step refuses a keyed order.

**Fix.** The command prefers a copy that is current. If a copy refuses the key, and no request so far can have taken effect, it asks that copy again without one. If that answer is lost it asks no further, since no copy would know the repeat. Leaving the key out altogether was simpler, but a repeat after a lost answer could then undo a later switch on a healthy line.

The console's handover was thought to have the same fault. It sends no key.

**Tests.** `a_pair_is_switched_while_one_copy_is_down_and_another_cannot_catch_up` and `a_switch_that_may_have_been_made_is_never_repeated_without_a_key_to_know_it_by`.

**Cost.** A round trip in each `baton switch`. In this state it takes 1.7 s, where 0.2.0 took 0.1 s.
