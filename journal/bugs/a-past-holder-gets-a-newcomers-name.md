# A past holder gets a newcomer's name

**Found by** a developer, by reading. It has been shown only in a unit test.

**It shows** in `/v1/holders` and the console, once a line of three has taken in five new copies while one of its gateways ran on. An old tenure then bears the name of a copy that had not yet joined. The records of takeovers were made at the time, and stay right.

**Cause.** A gateway remembers its last 24 tenures by epoch, and an epoch names a seat. There are seven seats, so a freed one is given out again at last. The list takes each name from the present revision.

**At first it stayed open.** No attempt was made. A gateway would have to forget a seat's tenures when that is given again, or remember the names.

**Test.** `a_past_holder_keeps_its_name_when_its_seat_is_given_to_another`.

**Ended** when [records came to be made where things happen](../decisions/records-are-made-where-things-happen.md). The name comes from the record of the takeover. The test is `a_past_holder_keeps_its_name_when_its_seat_is_given_to_another`.
