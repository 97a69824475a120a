# A second lost disk hides a generation

**Found by** the model check. A review of the design showed that it is a choice: a wait would avoid it.

**How it showed.** A token opened a generation. The survivor died, the gateway lost its disk, and a majority drove it with a lower epoch.

**Cause.** Only the arbiter remembered the token, and nothing took its word to the gateway.

**Fix.** None yet. A note of the generation in the hosts' shares [was built and undone](../decisions/a-generation-is-noted-in-the-shares.md), since it does not reach a host that is off. That entry has the design to try next.

**Test.** `a_majority_is_above_a_generation_that_every_running_node_has_forgotten`, which is expected to fail.

**Cost.** None.
