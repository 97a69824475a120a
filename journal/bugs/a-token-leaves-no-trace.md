# A token leaves no trace

**Found by** a review of the design.

**How it showed.** Control went on from before a token with no alarm, once the survivor was dead and its gateway had lost its disk.

**Cause.** A sibling that the token had left out swore that there had been none. It had been paused with the holder, or never taken off its devices.

**Fix.** [The gateway's own files must agree](../decisions/doubt-what-is-not-proven.md). A lost disk agrees with nothing, and a token that leaves a gateway out is noted in the shares. An image of the whole machine still passes.

**Test.** `exact_states`, in the simulator.

**Cost.** See the decision.
