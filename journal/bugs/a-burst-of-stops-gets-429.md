# A burst of stops got 429

**Fixed.** Test: `every_stop_of_a_burst_is_carried_out` in `stops_on_two_roads`.

**Found by** an outside test.

**How it showed.** On a healthy line 1,900 pumps got a stop each, at once. Hundreds got 429 and ran on.

**Cause.** A stop that the log had no room for went round it only while fewer than 64 were open, and those that waited for the log counted.

**Fix.** Nothing counts stops. They are packed into datagrams and sent at a fixed pace. See [the decision](../decisions/a-stop-has-one-identity.md).

**Why the tests missed it.** No story had more than a few stops at once.

**Cost.** Those that the log has no room for get 503, "carried out", and control has them saved.
