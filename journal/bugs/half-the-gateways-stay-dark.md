# A gateway stays dark beside a dead machine

**Showed.** A machine with a copy and half the gateways died, and another gateway restarted with a sound disk. It got no command, though a majority served throughout.

**Cause.** It cannot tell its disk from an image from before a token, of which only the dead nodes would know.

**Fix.** At first only in part: [the holder vouched for a gateway that restarted within about a second](an-epoch-falls-after-a-token.md). Now a majority opens [a new era](a-lone-gateway-stays-dark-when-its-holder-dies-too.md), which is above such a token, however long the gateway was off. [After a reboot it still waits](an-image-can-hide-a-generation.md).

**Test.** `a_gateway_that_restarts_at_once_beside_dead_nodes_is_driven_before_its_safe_state`; `a_majority_drives_a_gateway_that_returns_beside_a_dead_machine`.

**Cost.** Those of eras.
