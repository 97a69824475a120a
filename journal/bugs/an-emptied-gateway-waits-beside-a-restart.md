# A line's only gateway, with an empty disk, waits if a copy has restarted meanwhile

*Replaced by [floors](../decisions/floors.md).*

**Showed.** The gateway's disk was replaced, and one standby restarted on its own sound disk while the gateway was down. No token had ever been signed, and every node ran. The gateway got no command until `baton arbiter admit`.
It is the same if every gateway of a line is emptied at once.

**Cause.** A blank gateway takes the word only of [a copy that has heard it at work in this life](../decisions/admitting-a-gateway.md#review).

**Tried.** We let it take a restarted copy's word too, and have a new era opened, as a gateway with a fence does. The plain case was then driven. But in the second history below, the gateway obeyed epoch 68,719,476,738 and then 8,192. So we took that back.

**Why it stays.** Copy C and the gateway fall silent, and come back three seconds later, the gateway with an empty disk.

1. They were down all that time.
2. They were only cut off. C drove under a token that opened a generation, and was then put back from an image of the moment of the cut.

The other copies heard the same, C's disk holds the same, and the gateway's holds nothing. Only the arbiter knows which it was, and no era is above that token.
A seal on C's disk, like a gateway's, would tell most images from a restart of its process. It would miss a snapshot, and an empty disk is what we advise precisely because no epoch can then fall. So the gateway waits.

**Test.** `a_lone_blank_gateway_cannot_tell_a_copys_plain_restart_from_a_survivors_image` tells both histories. `a_lone_blank_gateway_is_driven_though_a_copy_has_restarted_meanwhile` is expected to fail, as `an-emptied-gateway-waits-beside-a-restart`.
