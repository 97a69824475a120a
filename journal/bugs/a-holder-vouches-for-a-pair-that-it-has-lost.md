# A holder vouches for a pair that it has lost

**Found by** the simulator, in a story that was written for another fix.

**How it showed.** The two machines of a line's pairs had lost each other, and the holder then lost both gateways of one pair. That section had no command for 2.2 s.

**Cause.** Each standby heard only one of the two, and so could name only that one as unserved. The holder's last renewal still listed the other as served, so no standby would back even itself until the next one.
The holder too counted the pair as in its reach for five cycles. The successor then had to wait out a lease.

**Fix.** A voter that has missed the partner of an unserved gateway counts that partner neither for itself nor for the holder. One that hears it still refuses. Pre-votes bear on no rule of safety.
That gave 2.0006 s. The three cycles for which complaints had to last were really four, since they begin just after a scan and are heard only with scans. They are now three, and the gap is 1.9 s.

**What failed.** Two fixes that changed only the holder's own vote. Neither moved the gap at all. A trace of the refusals then showed the standbys refusing themselves.

**Test.** `a_holder_that_loses_a_whole_pair_is_replaced_in_time_though_their_machines_are_apart`.

**Cost.** If the holder loses one gateway of a pair, and a majority of the copies has lost the other, the line changes hands once for nothing.
