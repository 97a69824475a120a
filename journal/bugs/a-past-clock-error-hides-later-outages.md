# A past clock error hides later outages

**Found by** an outside test.

**It showed** as an outage with no `SYS-STOPPED`, after an earlier one while the clocks were two hours fast.

**Cause.** An outage counted as recorded if the last one was cleared at a later wall time. The return of an acknowledged trip or force was judged in the same way.

**Fix.** Each time in the ledger is compared with the wall clock once, when a copy first sees it, and then ages by the steady clock. One that is already in the future at a copy's start is of any age. To pass over every future time would have recorded an outage twice if the clock stepped back just after it.

**Test.** `an_outage_under_fast_clocks_hides_no_later_one`.

**Cost.** A new leader whose clock is seconds ahead of the last one can record an outage of the last minute twice.
