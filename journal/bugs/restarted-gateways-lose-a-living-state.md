# Restarted gateways lose a state that their holder still has

**Found by** the simulator, and raised again by a review of the design. It is still open.

**How it shows.** Every gateway restarts, and nobody hears the holder as they come back. Its successor starts approximately, and says so.

**Cause.** Only the holder then has the state, and [its silence looks like its death](a-lone-gateway-loses-the-state.md).

**What was weighed.** Neither of these was built.

- To wait for the holder breaks the 2 s whenever it is really dead.
- To send each step to the standbys doubles a holder's traffic, and proves nothing by itself: the last step may have reached the gateway alone.
  The gateway's log names the last step that it obeyed, so a standby with just that state could go on exactly. But the log is not synced, and gateways that restart together have mostly lost their power.
  It would mend only the case in which their processes all crash.

**Test.** `the_start_is_approximate_if_nobody_hears_the_last_holder_just_then`.
