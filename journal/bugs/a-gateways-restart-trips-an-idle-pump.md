# A gateway's restart trips an idle pump

**Found by** an outside test.

**How it showed.** A single gateway restarted while its rack was idle. A pump in automatic tripped, and a loop latched. With any valve open, both went on.

**Cause.** A first read-back marks every output as moved, so a rack that stood all safe passed for tripped.

**Fix.** The gateway marks those readings as [inherited](../decisions/one-verdict-for-each-device.md). A holder that has the state, and has commanded within `hold_ms`, sees no trip in a rack that stands as it left it.

**Test.** `outputs.rs`, `a_restarted_gateways_rack_has_not_tripped_if_control_left_it_idle`.

**Cost.** None.
