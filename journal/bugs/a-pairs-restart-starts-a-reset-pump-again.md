# A pair's restart starts a reset pump again

**Found by** an outside test.

**How it showed.** A pump had run for 0.3 to 1.8 s behind a pair. Both gateways restarted at once, and their rack reset. The pump started again 1.6 s later, with no order and no trip, in 19 tries of 24.

**Cause.** The holder dates a new writer's reading of the outputs by that gateway's last receipt. A restarted gateway scans before it has sent one, and its reading was then taken as from any time. So a command from before the start explained "off".

**Fix.** Such a reading is dated by the holder's claim, since a report that shows its fence is later. A restart always brings a new claim. A reading that has neither date is not used.

**Test.** `a_pair_that_restarts_as_its_device_resets_does_not_start_a_motor_again`, in `pairs/switches.rs`. Its first version passed without the fix: the reset moved a loop's valve too, which gave it away.

**Cost.** A scan that has neither date waits for a receipt, which is asked for within a cycle.
