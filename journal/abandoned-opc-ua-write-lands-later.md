# An OPC UA write that was given up overwrites one that was saved later

**Showed.** A client stayed connected to two servers. It wrote 11 at one, gave up after a second, and saved 22 at the other. The point ended as 11: with the first adapter frozen for 1.6 s, with its copy frozen or out of touch with a majority, or with the request held up on the network.

**Cause.** The adapter took a connected client to be a waiting one, and sent the copy a brand-new HTTP request however long the write had waited.

**Fix.** Each request gets an age (`opcua/src/lateness.rs`): from when its socket was last seen empty, and from the client's own timestamps. A write that is a second old, or older than its `TimeoutHint`, is answered `BadOutOfService`. A younger one tells the copy how much of that time is left, and the copy drops it if a majority has not reserved its version by then. The adapter now serves Write itself, so a connection that ends takes its HTTP requests with it.

**Tried.** Nothing failed, but `TCP_INFO` was passed over: it dates only the last byte, and a hot-redundant client sends keep-alives behind its write.

**Test.** The four in `commands/opc_ua_abandoned.rs`, and those of `lateness.rs`.

**Cost.** A write that waits a second in an overloaded adapter is refused, where it used to be made late, and so is one for which a majority takes that long to answer. A client whose clock steps back can be refused for two seconds. One new HTTP header, `baton-patience-ms`.
