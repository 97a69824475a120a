# A write from before a reseed replaces one that was saved after it

**Showed.** One copy was away while the others reseeded, lost power, and saved 30. It returned with 70 from before the reseed, and all three showed 70.
The audit and the simulator passed such runs, since they excused everything after a reseed.

**Cause.** A token raised the counter only in memory. A starting copy took its counter from the highest written version, which was low.

**Fix.** A reseed makes the counter leap by a billion writes, and [the ceiling](an-unanswered-write-replaces-a-saved-one.md) keeps that on disk. The audit and the simulator now excuse only the loss of
writes that began before a reseed. They judge G1, G2 and G7 throughout, and G5 and G6 for later writes. Disks that are known to be lost excuse none of these.

**Test.** `a_write_saved_after_a_reseed_and_a_blackout_outranks_those_that_were_given_up`, which fails without the leap and the ceiling, and `a_second_reseed_from_the_copy_that_missed_the_first_costs_no_later_write`, which fails without the leap alone. For the audit, `a_write_after_a_reseed_must_be_kept` and those beside it.

**Cost.** Each reseed uses a thousandth of the counters. Once half of all counters are used, a reseed leaps no more.
