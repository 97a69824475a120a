# A long takeover restarts loops

**Found by** an outside test.

**How it showed.** After a takeover of over 0.75 s, the loops of a `one_connection` device hold for two cycles and start again. That shifts a proportional valve if its input has moved.

**Cause.** The writer lets go of the connection by its own timer, and goes on scanning. The new holder's first step has those sensors as `bad`.

**Fix.** Such a writer's scans say that they are of no use (`line/src/gateway/pair/recall.rs`). The holder answers one with a word that calls the writer back to the device, and steps once that has been read, or two cycles later.
Keeping the connection would shut out the partner of a writer that is cut off. Sending no scans would leave a holder that has given the writer up with nothing to answer.
The link also called the device proven after its read-back, before it had the sensors.

**Tests.** `the_first_step_after_a_long_takeover_has_the_rack_with_one_connection`, and `a_writer_that_is_called_back_to_the_only_connection_proves_it_only_once_it_has_the_sensors`.

**Cost.** Such a takeover is longer by a connection and a poll, or by two cycles if the device has failed meanwhile.
