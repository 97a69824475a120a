# A spare's old report costs a switch its state

**Found by** the simulator: seeds 31065231 and 31035157.

**How it showed.** A pair started approximately at a switch, though the holder had its state.

**Cause.** A gateway that has just started may doubt every epoch, until it first obeys. A report of the spare's from that time was held up in the network, and came once the holder had chosen that spare.
The holder dropped its state for it. The switch was waiting for the spare to take up a revision, which left time for that.

**Fix.** A paired gateway's report casts no doubt if a later one of the same life has come. That is as if the network had lost it. Scans already had this rule.

**Test.** `a_straggler_from_the_spares_own_start_does_not_cost_a_switch_its_state`, which failed without the fix.

**Cost.** None.
