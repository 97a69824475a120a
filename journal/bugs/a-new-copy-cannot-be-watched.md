# Prometheus could not scrape a copy at a new address

**Found by.** An outside test of the runbooks on several machines.

**Showed.** It said "permitted subtree violation".

**Cause.** `monitor` took the authority's certificate that is listed with the first copy, which has only the addresses of that time.

**Fix.** It takes the plant's `authority.pem`.

**Test.** `a_machine_that_dies_in_a_rotation_is_replaced_and_the_plant_is_then_rotated_and_watched`.

**Cost.** None.
