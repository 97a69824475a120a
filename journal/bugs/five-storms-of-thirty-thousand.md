# Five storms of thirty thousand

**Open, and not traced.** After members, the ceiling in the log, one pacer and the quicker takeover had all landed, we ran `scripts/simulate --from 9000000 --seeds 30000` on 87a5e81d. That is 151 simulated hours.
The 2,000 seeds of the tests had passed, and are too few to meet these.

| Seed | What the audit said | Known issue |
|---|---|---|
| 9026576 | The survivor b has `T1-RCP0002` = 48, after 254 | None: [the audit was wrong](the-audit-remembers-what-a-disk-lost.md) |
| 9000649 | Output returned 5.0 s after a majority could drive, where 2 s are promised | `rare-storms-are-late` |
| 9000863 | The same, 3.6 s | The same |
| 9013601 | The same, 2.6 s | The same |
| 9010821 | The same, 2.3 s | The same |

Replay them at that commit, since any change of traffic shifts their draws.

The four late ones have since been [traced and mended](a-restarted-copy-waits-for-a-useless-one.md).
