# A heartbeat keeps a batch from starting

**Found by** an outside test.

**How it showed.** The copies were 70 ms apart. On a connection with a heartbeat, every start with a formula got `BadInvalidState`.

**Cause.** The start kept its turn through two confirmed reads. After 200 ms the next heartbeat took it for missing, and went ahead.

**Fix.** The copy knows which writes have arrived. Only a stop passes an order that is at work, and those that have arrived never pass each other. Such a start makes one confirmed read.

**Test.** The two in `node/src/copy/service/streams.rs`, on a paused clock.

**Cost.** A setpoint behind a start waits for it, for up to three quarters of its time.
