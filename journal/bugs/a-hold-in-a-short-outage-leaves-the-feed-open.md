# A hold in a short outage leaves the feed open

**Found by** an outside test, on real processes.

**How it showed.** A hold came while a flow loop's rack was silent for 1.5 s. The loop stayed in manual at 54%, and 472 kg went in, of 300.

**Cause.** The loop ignored `.MAN` while its device was out of reach, and the phase gave each order once.

**Fix.** A loop that logic has sent to its safe state stays bound for it until it gets another order. See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `a_holds_order_to_a_loop_outlasts_a_blackout_an_outage_and_a_force`.

**Cost.** None.
