# Outgoing voters leave the line dark

**Found by** the simulator: seed 31 with the hazard `Members` alone, once no line was `provisional`.

**Showed.** A line of five was halfway to three copies, so a majority of both sets counted. One of the three was dead, and the other two restarted. Four copies then ran on sound disks, and nobody drove until the dead one returned.

**Cause.** Two rules each barred some copies from standing, and together they barred all. The restarted two could not catch up, so they were stand-ins, which only vote. The two that had caught up were outside the newest set.

**Fix.** An outgoing voter stands while it sees no gateway served. Its turn comes after every new voter's, and it hands over as soon as one can take the line.
It needs the same two majorities as any claimant. The model of members lets any copy hold, so it covers this as it is.

**Test.** `an_outgoing_copy_drives_while_the_new_voters_can_only_lend_their_votes`, and that seed.

**Cost.** One more handover, if an outgoing voter wins an election that a new one could have won.
