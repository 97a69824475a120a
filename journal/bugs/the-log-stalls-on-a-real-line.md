# The log stalls on a real line

These showed when nodes first [ran the log](../decisions/switching-to-the-ordered-log.md). None was in a release, and none lost a saved write.
Seeds are kept in `checks/sim/failed-seeds.txt`.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| No output after a blackout beside one full disk | A restarted voter counted only once its promise was synced | It vouches unsynced. Only a quorum must sync | `a_line_comes_back_from_a_blackout_beside_a_full_disk` |
| No writes while the leader's clock stood still | It answered each pre-vote, and so won each follower back in turn | Only a new stamp renews trust | `a_leader_whose_clock_stands_still_is_replaced` |
| No writes at one copy of a sound majority | The others reached the leader by detours, and it had none | A follower that has needed a detour for a second backs it | Seeds 291 and 882 |
| A provisional line waited for ever | The absent copy was heard, but deaf or without a clock | It is given two leases in which no election begins | Seeds 2835, 5406, 6975 and 7246 |
| Output came late after a start | A view lasted up to a second before a restarted copy could end it | No wait for a copy that its election did not know | Seed 518 |
| A dead claimant was left the line for over 2 s | It had named the round trip of a queue that had gone | That time is at most a lease | Seed 217 |
| A survivor went back on a value | It used its own uncommitted entry, and dropped that as it resigned | A leader does not use those | Seed 965 |
| So it did again | It kept an inherited write after that had been merged and replaced | It drops one that the log has judged | Seed 443 |

**Cost.** A provisional line that gives up on a copy which it hears takes the same risk as if that copy were dead.

**Remains.** Late messages of a dead leader, from a queue that has gone, can hold an election for about 800 ms.
