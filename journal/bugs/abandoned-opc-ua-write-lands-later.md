# An OPC UA write that was given up overwrites one that was saved later

**Showed.** A client stayed connected to two servers. It wrote 11 at one, gave up after a second, and saved 22 at the other. The point ended as 11: with the first adapter frozen for 1.6 s, with its copy frozen or out of touch with a majority, or with the request held up on the network.

**Cause.** The adapter took a connected client to be a waiting one, and sent the copy a brand-new HTTP request however long the write had waited.

**Fix.** Each request gets an age (`opcua/src/lateness.rs`): from when its socket was last seen empty, and from the client's own timestamps. A write that is a second old, or older than its `TimeoutHint`, is answered `BadOutOfService`. A younger one tells the copy how much of that time is left, and the copy drops it if a majority has not reserved its version by then. The adapter now serves Write itself, so a connection that ends takes its HTTP requests with it.

A second reading found that the time left was counted afresh after a TLS handshake with a frozen copy, so that a write of a client who waits 300 ms was made after 750. A copy now counts the longest that anything has lain in the connection since its last answer.
It also found that a young write was made although its client had hung up, if other requests lay between the write and the end of the stream. The adapter now asks the kernel first.

**Tried.** Nothing failed, but `TCP_INFO` was passed over: it dates only the last byte, and a hot-redundant client sends keep-alives behind its write.

**Test.** Those in `commands/opc_ua_abandoned.rs` and `lateness.rs`, and `a_handshake_that_waited_counts_against_the_patience_of_the_write_behind_it`.

**Cost.** A write that waits a second in an overloaded adapter is refused, where it used to be made late, and so is one for which a majority takes that long to answer. A client whose clock steps back can be refused for two seconds. One new HTTP header, `baton-patience-ms`.

This left [a client that gives up sooner](a-hasty-opc-ua-client-is-overwritten.md), and an adapter that freezes just before it sends.
