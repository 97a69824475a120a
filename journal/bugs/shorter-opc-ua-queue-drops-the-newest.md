# Shortening an OPC UA item's queue drops its newest value

**Showed.** A queue held 50 and then 90. The client shortened it to one, and showed 50, `Good`.

**Cause.** The library discards from the wrong end, and we never repeated a value.

**Fix.** See [the hot failover](opc-ua-hot-failover-shows-an-old-value.md): the subscriptions are now our own. One function trims a queue, and it keeps the newest.

**Test.** `a_queue_that_is_shortened_keeps_the_newest_value`.

**Cost.** None of its own.
