# A copy on a slow link takes the line back

**Showed.** One gateway's datagrams reached the holder 1 to 1.4 s late. A good copy took over, and the first took the line back, again and again.

**Cause.** The first copy heard old complaints and counted them against the new holder, and its late echoes still made it think that it could do better.

**Fix.** [An echo counts only within `max_input_age`](a-slow-gateway-starves-the-rest.md). The old complaints are still counted: a gateway that a new holder cannot reach makes just those.

**Test.** `a_copy_that_hears_a_gateway_late_does_not_take_the_line_back`, for delays of 0.6 to 2 s.

**Cost.** None.
