# A dated floor leaves no room for a token

**Found by** a unit test that takes the real date, and failed once.

**It shows** on a line that takes an earlier one's place. If the arbiter knows only that line's floor, it says that the outage has used up its tokens, though none was granted. That is so for about one second of making in a thousand.

**Cause.** The floor is the date times a constant, so it fell anywhere in an era. The last round has no token above it, and a quarter of the rounds have fewer than they should.

**Fix.** The floor is the start of the next era.

**Test.** `the_floor_of_any_date_rises_with_it_and_leaves_room_for_every_token`.
