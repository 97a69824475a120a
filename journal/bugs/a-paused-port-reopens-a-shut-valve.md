# A paused port reopens a shut valve

**Found by** an outside test.

**How it showed.** A writer's port had no checksum offload, and stopped sending for 0.6 s. The partner shut a valve, and the old writer's 80% arrived afterwards.

**Cause.** Linux copies a packet before it makes the checksum itself, so [the recall](../decisions/a-host-holds-no-write.md) changed nothing.

**Fix.** A paired gateway asks its port, and writes nothing through one with no offload unless the device has `turn`. It says why.

| Considered | Why not |
|---|---|
| Keep the kernel from copying | It copies whatever has shared pages, and only those can be changed |
| Have the packet expire, by `SO_TXTIME` | Only some queues heed that, and no driver's ring |
| Send the last byte apart | That byte can be held as well |
| Have the partner wait until the write has left | The old writer may report through the same port, and the wait has no bound |

**What remains.** A port that has taken a packet into its own memory, or a tunnel or a container's host that copies it, is as a switch that holds it. Only `turn` prevents that, and G12 says so. Generated pairs and the examples now have `turn`.

**Test.** `cables/held_writes.rs`, `no_write_is_sent_through_a_port_in_which_it_could_not_be_called_back`.

**Cost.** A pair on such a port stops until the offload is on, or its devices have `turn`.
