# A deaf spare makes a takeover late

**Found by** the simulator: seed 31067244.

**How it showed.** A cut worked one way. The majority and a pair's writer heard the holder and the spare, and were not heard by them. With slow clocks, output stopped for 2.5 s.

**Cause.** The new holder had its lease only after 1.8 s, since the old one had to run out. It then waited half a second more for the spare to take its fence, since it heard the spare. That would have made the start exact.

**Fix.** If the writer has had no command for a lease, and the network is quiet, the holder waits for one `retry_ms`. The fence goes several times in that.

**What failed.** Counting the half second from the claim mended the seed, and 9 of the story's 10 runs. In the tenth the claim itself came late.

**Test.** `a_spare_that_hears_no_successor_does_not_make_the_takeover_late`. The audit found gaps of 2.4 to 2.5 s without the fix.

**Cost.** In such a slow takeover, a spare that stalls for 50 to 500 ms just then can now cost an approximate start. In 800 paired storms there were 1,495 of those starts before, and 1,490 after.

**It cost more than that.** In seed 32010052 nothing stalled. After an outage both gateways took the fence in the same round, 112 ms after the lease. The spare's answer came 0.15 ms before the writer's.
The one `retry_ms` was over by then, so the holder began approximately with the spare. Before this fix the same seed went on exactly, and so did 32022616 and 32026428. [Counting the wait from the first gateway's answer](a-pair-forgets-needlessly.md) mended that.
