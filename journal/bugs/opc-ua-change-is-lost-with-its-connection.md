# After a broken connection an OPC UA client shows an old value as good

**Showed.** A relay swallowed the server's answers for a second, and then reset the connection. open62541 and node-opcua both took their sessions up again, and went on showing values from before the break as `Good`: 441 and 127 of 600, 12 s later.

**Cause.** A change counted as reported once it was sent, and it was left to the client to ask for lost messages with `Republish`. These two did not make all of them good.

**Fix.** When a session is activated again or a subscription is transferred, and its last message has not been acknowledged, every item reports its newest value. So it does after any `Republish`, in case a client shows the old message last.

**Test.** `a_change_that_was_lost_with_a_connection_is_reported_again_on_the_next`, `a_transfer_repeats_the_newest_values_unless_the_last_message_was_acknowledged` and `a_message_that_is_sent_again_is_followed_by_the_newest_values`.

**Cost.** After such a break a client is told once more of values that have not changed, even if it asked for no initial values.
