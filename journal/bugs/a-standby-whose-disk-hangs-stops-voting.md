# A standby whose disk hangs stops voting

**Showed.** A standby's disk hung, the line changed hands 1,100 times, and the holder died. Output did not resume. A flapping line could do that in half an hour.

**Cause.** A voter signs only below the ceiling that it has synced, and that was 1,024 takeovers ahead.

**Fix.** It is 65,536 ahead, and is raised when half are used. Some limit must remain: a voter that signed above its ceiling could, after a blackout, help two epochs to drive at once.
The flapping itself is [mended](a-slow-link-takes-the-line-back.md) too.

**Test.** `a_standby_whose_disk_hangs_still_votes_after_a_thousand_takeovers`. The unit test of a promise above the ceiling now asks for one that is above the new ceiling.

**Cost.** Each blackout uses 65,536 of a generation's 2^33 rounds, so a line may have 131,072 blackouts between two tokens.
