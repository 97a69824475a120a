# A test that counts cycles fails on a gateway's note that it is waiting

**Showed.** On a busy machine, `a_bad_broker_or_host_costs_nothing_but_its_data` failed with "g1 logged Other". The holder and its epoch had not changed.

**Cause.** Such tests require consecutive cycles of one epoch, and fail on any other record. They never bounded the time between two cycles. A gateway now [logs `uncommanded`](a-restart-puts-off-the-safe-state.md) after 0.3 s, so a pause that used to pass no longer did.
The log was not kept, but nothing else of that kind can be written in a story with no doses and no restart. What caused the pause is not known.

**Fix.** The tests pass over that one record. Every other record, a skipped cycle and a change of epoch fail them as before. The arbiter's tests, which would have taken it for the end of output, pass over it too.

**Test.** None of its own: one that paused a real gateway for just long enough would itself fail now and then.

**Cost.** None.
