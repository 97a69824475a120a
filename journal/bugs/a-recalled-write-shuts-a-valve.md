# A recalled write shuts a valve

**Found by** an outside test. A real libmodbus server showed it too, in 1 of 37 stalls.

**How it showed.** A pair's device ran in a container on the gateway's machine, and stalled for 0.1 s between reading a request's function and its values. It was given 0, and a valve at 80% stayed shut.

**Cause.** [The recall](../decisions/a-host-holds-no-write.md) changed a write's function and then zeroed its values, in memory to which the device's own socket still pointed. The device had the old function and the new values.

**Fix.** A recall changes one byte, and never an address, a count or a value. Whatever part a device has taken, it gets the write as it was commanded, or none.

| Option | Verdict |
|---|---|
| No recall | Sound, but a write in the interface's queue, or in a container's host, is late again |
| Change only the function to a read's | A server that finds a frame's end by its function takes the values for its next request. **Built for up to five registers or 80 coils,** whose values are too few to be one |
| Change the count to 0 | The frame keeps its length, and the standard demands a refusal. Built first, and dropped: the count then contradicts the data, and every simple server that we read would crash on that |
| Change the unit id | A bridge would pass the write to another unit |
| Change the protocol id | The standard has such a frame dropped. A device that does not look gets the write late, as it would have. **Built for longer writes** |

**Why no test saw it.** The tests' cables copy their packets, so that a recall could not mend a write that had left the host.

**Test.** `frames.rs` cuts every size of write at every byte, and gives the old start and the new end to a parser like libmodbus's.

**Cost.** A longer write that the host has held reaches a device that ignores the protocol id.
