# A blind loop's last seconds went uncounted

**Found by** the generated test of owners, at seed 3170.

**It showed** as 6.9 s of feed, recorded as 4, when control stopped while the feed's flow meter was bad.

**Cause.** A phase counts no time for a loop that neither controls nor has its valve open. It looked at the valve after the safe state had shut it, and so dropped the 3 s before that.

**Fix.** It looks at where the last step left the valve.

**Test.** That seed, in `crates/control/tests/line/owners/generated.rs`.

**Cost.** None.
