# A spare outvotes a dark section

**Found by** an outside test.

**Showed.** The holder reached both gateways of a pair and had lost a single one. Each standby reached that and half of the pair. None took over.

**Cause.** Voters compared numbers of gateways, so an idle spare weighed as much as a section.

**Fix.** They compare sections first (`Detector::worth`). Pre-votes bear on no rule of safety.

**Test.** `a_copy_that_reaches_more_sections_takes_over_from_one_that_reaches_as_many_gateways`.

**Cost.** None was found.
