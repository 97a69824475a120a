# A large line could not confirm a read

**Found by** an outside test. A confirmed read of 200,000 points got 503, which blamed the majority.

**Cause.** Its entry named every register, and was too large.

**Fix.** Beyond 5,000 points the entry says "all". Under protocol 14 the refusal names the size.

**Test.** `a_read_of_more_points_than_one_request_can_name_is_confirmed`.

**Cost.** A write of any point that is in flight just then takes one more round trip.
