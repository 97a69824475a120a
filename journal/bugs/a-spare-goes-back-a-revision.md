# A spare goes back a revision

**Found by** the simulator.

**How it showed.** In seed 20001135 the writers changed over while their spares were unheard, and then lost power with the holder. The next holder drove each spare under the old revision.

**Cause.** A section that is behind is still driven, so that it gets its stops. Only a gateway with no state was excepted, and a spare has one.

**Fix.** A gateway that is not yet the writer is driven only by the newest revision. That alone did not mend the seed: its scans had been admitted just before the holder took the revision up, and were answered after. So waiting scans are judged again then, which closes the same hole for a restarted gateway.

**Test.** `a_spare_that_has_missed_a_revision_writes_only_once_it_has_changed_over`, and the seed.

**Cost.** Such a switch waits until the spare has fetched the revision.
