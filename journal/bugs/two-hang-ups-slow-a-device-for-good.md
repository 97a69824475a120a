# Two hang-ups slow a device for good

**Found by** an outside test.

**How it showed.** A device twice hung up after one answer. From then on each request had a new connection. With `connect_pause_ms = 300` it got 2 commands in 5.7 s.

**Cause.** The gateway learned that habit, and then always hung up first, so it could never see that the habit was gone.

**Fix.** Once a second the connection is kept, and tried with a read. An answer ends the habit. Simply forgetting it now and then would have let a write meet the hang-up, which cuts a dose.

**Test.** `a_device_that_no_longer_hangs_up_keeps_its_connection`.

**Cost.** One read a second in vain, at a device that does hang up.
