# A container outlives its dead gateway

**Found by** an outside test.

**How it showed.** A container's entry script ignored SIGCHLD. When the gateway was killed, process 1 waited on.

**Cause.** An ignored signal outlasts `exec`, and none is then sent.

**Fix.** Process 1 restores it before it forks.

**Test.** `cables/containers.rs`, whose containers now all begin so.

**Cost.** None.
