# A transferred OPC UA subscription goes deaf

**Showed.** A client transferred its subscription to the first of two sessions on a connection. Keep-alives went on, and changes stopped.

**Cause.** We searched the library for the subscription only under each connection's latest session, and forgot it when it was not there.

**Fix.** See [the hot failover](opc-ua-hot-failover-shows-an-old-value.md): the subscriptions are now our own. There is no second list to search.

**Test.** `a_subscription_goes_on_after_a_transfer_to_any_session_of_a_connection`, and `a_subscription_goes_on_when_its_session_signs_in_with_another_token`.

**Cost.** None of its own.
