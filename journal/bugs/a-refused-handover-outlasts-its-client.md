# A refused handover outlasts its client

**Showed.** On a very busy host, `baton handover` to a drained copy said that no copy could answer, where it should have said that the copy did not take the line.

**Cause.** A copy waited for an order's effect by counting 300 sleeps of 10 ms, and a client waits for 4 s. Sleeps that end 4 ms late are enough.

**Fix.** The copy counts the time that has passed. A single sleep counts as a cycle at most:
with a plain deadline, a copy that woke from a pause would call a handover failed before it had heard of it.

**Test.** `a_drain_waits_for_a_dose_and_no_order_brings_the_work_back`, unchanged. It shows this only on a busy host.
