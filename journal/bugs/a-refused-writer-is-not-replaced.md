# A refused writer is not replaced

**Found by** an outside test.

**Showed.** A device answered the writer's reads with an exception, and the spare's properly. The pair did not switch, and an interlock tripped. The same was seen with a rack that refused only the writer's coils.

**Cause.** A device counted only if it was silent, or refused every output.

**Fix.** Any refusal counts. This is part of [one account of each device](../decisions/one-account-of-each-device.md), which gives the costs.

**Test.** `a_refusal_of_some_outputs_or_sensors_counts_against_the_gateway`.
