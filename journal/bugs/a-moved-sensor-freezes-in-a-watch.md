# A moved sensor froze in a watch

**Found by** an outside test.

**It showed** as a version that went back, and a `baton watch` that stayed on the old value.

**Cause.** A sensor's version was the era and tick of its gateway's stream, and streams are not ordered among themselves.

**Fix.** On a revised line of protocol 15, the revision's number comes first. Raising the new stream's era instead would have resent all of it, and left lower versions until the gateway had heard.

**Test.** `the_versions_of_sensors_that_change_gateways_go_on_rising`.

**Cost.** Those versions are 17 characters longer.
