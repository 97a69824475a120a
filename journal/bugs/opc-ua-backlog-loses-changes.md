# An OPC UA client that falls behind loses changes for good

**Showed.** A client took ten changes in each message. One batch set 3,000 points to 90, and it showed 1,000 of them as 10, `Good`.

**Cause.** The library made all the messages at once, and dropped the oldest beyond 200.

**Fix.** See [the hot failover](opc-ua-hot-failover-shows-an-old-value.md): the subscriptions are now our own. There is no queue of messages to overflow, and items take turns.

**Test.** `a_client_that_is_hundreds_of_messages_behind_comes_to_show_every_point`.

**Cost.** None of its own.
