# A short stall darkens a rack for 15 s

**Found by** a test of the fix.

**How it showed.** A `one_connection` rack stalled for 0.3 s while the spare's link to it was broken. It had no command for 15.7 s. With 0.2.0 that was 0.45 s.

**Cause.** By reading: in [One account of each device](../decisions/one-account-of-each-device.md), the old writer has left the connection, so its reads are untried, and its one miss counts for 15 s. The two accounts then tie.

**Fix.** None yet, and none was tried. The redesign stays, since it ended five ways of leaving such a device dark for good. One idea is to try again after 1 s while the writer fails too, and only then back off. The test of switching bounds how often that may happen.

**Test.** `a_short_stall_darkens_a_rack_for_15_s`, which is expected to fail.

**Cost.** None.
