# No provisional restarts

**The problem.** With `restart = "provisional"`, a bare majority resumed after a blackout on the guess that none of its disks was an old image. A wrong guess lost saved writes and lowered an epoch, and Baton promises neither.
An outside test then [lost a saved write with no old disk at all](../bugs/a-reseed-loses-a-running-copys-write.md). Eight of [fourteen failing storms](../bugs/fourteen-storms-of-fifty-thousand.md) were late around such an election.

| Option | For | Against |
|---|---|---|
| Mend the reseed and each wait | Keeps the setting | It still loses writes by design. Each wait had been mended before, and the reseed's bug came from one of those mends |
| Delete it | One way to start, in the lease, the log and the points. The default gets all the storms, where it had two in five | A line can no longer resume unaided beside a copy that died under 30 s before |

We deleted it: the salvage of given-up writes, the unconfirmed voter, the election that trusts disks, and the audit's excuse for all that followed.

**What stays.** The API's state `provisional` now means only that a token has ended with no majority back. A view keeps its bits for branches, and the heartbeat its numbering, so no format changes.
A person's file with the setting is refused, with the step to take. A revision that is already saved with it opens, and runs as strict.

**The cost.** After a blackout with a copy that stays dead, somebody must grant a token or replace the copy. So must they if the holder dies while a standby restarts and a gateway is down. Both were already so by default.

**Its tests.** Those of the setting itself went. Stories that only used it to get a majority without one copy now wait until that copy is out of sync. Seeds keep their other draws (`Dice::skip`).
