# A new holder explains away a found valve

**Found by** the simulator: seeds 31021362, 31017849 and 31028827.

**How it showed.** A pair's writer could not reach a valve. Within a second of an election, the spare found it and took over, and its first command moved the valve by up to 37%.

**Cause.** A new holder does not know its predecessor's last commands. So for a second it takes whatever a spare reads for one of those, which the device is slow to leave. It did so even for a valve that no command could have reached.

**Fix.** That excuse does not cover what the writer's last scan had out of reach.

**What remains.** A holder that has had no scan from the old writer does not know what that had lost.

**Test.** `a_new_holder_goes_on_from_where_a_spare_finds_a_valve_that_the_writer_had_lost`, and the seeds.

**Cost.** None.
