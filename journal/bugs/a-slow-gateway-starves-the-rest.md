# A slow gateway starves the rest

**Showed.** One gateway's links took 500 ms each way, so no copy could drive it. Its healthy sibling then got half its commands, with a gap of 1.1 s every 2 s.

**Cause.** A copy took an echo up to a lease old for proof that it could drive that gateway, but a command is refused after `max_input_age`. So every standby thought that it would do better, and each takeover waited for the slow fence.

**Fix.** An echo counts only within `max_input_age`.

**Test.** `a_gateway_that_is_too_far_for_any_copy_costs_its_sibling_nothing`, for round trips of 0.5 to 1.6 s.

**Cost.** None. A line whose every round trip is that long now holds no elections, which could only have added to its queue.
