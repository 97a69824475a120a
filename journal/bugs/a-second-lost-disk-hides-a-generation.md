# A second lost disk hides a generation

**Found by** the model check. It was called a limit until a review of the design.

**How it showed.** A token opened a generation. The survivor died, the gateway lost its disk, and a majority drove it with a lower epoch.

**Cause.** Only the arbiter remembered the token, and nothing took its word to the gateway.

**Fix.** [The share does](../decisions/a-generation-is-noted-in-the-shares.md). If that is old too, the epoch can still fall. The storms now spoil gateways' disks after such tokens.

**Test.** `a_majority_is_above_a_generation_that_every_running_node_has_forgotten`, and on real processes `no_epoch_falls_though_the_survivor_and_every_gateway_are_put_back_with_no_reboot`.

**Cost.** One more file in a share.
