# A cable flap reopens a shut valve

**Found by** an outside test, with a virtual cable.

**How it showed.** The writer's cable lost its carrier for 0.6 s. The partner shut a valve, and the old writer's 80% arrived half a second later.

**Cause.** The gateway's host kept the write until ARP answered, and the reset waited behind it.

**Fix.** The gateway asks before each write, and calls back one that is held all the same: see [a host holds no write](../decisions/a-host-holds-no-write.md).

**Test.** `crates/baton/tests/commands/cables/{held_writes,flaps}.rs`.

**Cost.** A few more system calls for each write behind a pair. A pair's device needs `turn` for a `timeout_ms` over 100, or for IPv6.
