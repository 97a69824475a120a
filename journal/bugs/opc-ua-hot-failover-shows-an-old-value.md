# After a hot failover an OPC UA client shows an old value as good

**Showed.** A client reported at one server and only sampled at another. The first died, the point went from 10 to 90, and the client turned reporting on. It showed 10, `Good`, until the point next changed.

**Cause.** The library does not wake an item whose mode changes. Behind that, and four more bugs, lay one assumption: we gave the library each value once, and took it that the client would get it.

**Fix.** The adapter keeps its subscriptions itself (`opcua/src/subscriptions`). An item compares its newest value with the last that it queued at every sample, a queue never drops its newest entry, and a message is made only when its connection can send it. Five patches around the library would have left its leaks, and the same faults in items on `ServiceLevel`. A feed that has not heard from the copy for 2.5 s now says `BadOutOfService` between two watches too.

**Test.** `a_client_that_turns_reporting_on_is_told_what_changed_meanwhile`, and `subscriptions/tests.rs`.

**Cost.** About 1,100 lines that were the library's to maintain. Subscriptions' priorities are ignored. Intervals and lifetimes are capped at an hour. The empty `BadNoData` that came before a change of status is gone.
