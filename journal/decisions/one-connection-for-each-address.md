# One connection for each address

**The problem.** Four sound kinds of server did not work, each shown with a software device on real processes.

| The server | What happened |
|---|---|
| A bridge that takes one connection | Of two units, one was `silent` for good |
| One that hangs up after each answer | 138 good answers, and nothing read or driven: each connection began the read-back again |
| One that answers "busy" once to a dose's opening | The dose was `cut`, with no move |
| One that hangs up now and then | The log gave "Resource temporarily unavailable". tokio-modbus returns `errno` at the end of a stream |

And an answer to a write that named another address passed for an acknowledgement, since the library compares only the header and the function.

The first three have one cause: a device's task owned a connection, and a request was one sending on it.

**The choice.** A `Server` owns the connection, and its units take turns by request. A request can now wait for a turn, a connection or a busy device, so the checks that
were made before it (the permit, the withdrawn command, the unfed watchdog) would be stale. They are now a function that is called just before each sending. That is the only place where a write is let go.

The options below were weighed by reasoning, and only the chosen ones were built.

| Sharing | Why not |
|---|---|
| Share only after a second connection has failed | Bridges refuse, accept and close, accept and ignore, or drop the older connection. A dead unit looks like the third |
| A turn for a whole round | The end of one unit's dose would wait for another's whole poll |
| **Always, with `own_connection` to opt out** | It costs a server that really answers in parallel, until that key is set |

Sharing lets a dead unit hold the bus for a timeout at every try. With two dead units and the default 200 ms, a living one would get a request every 400 ms, and its readings last just that long.
So after two requests in vain a unit is only probed, one at a time, with four times a probe's length between probes.

| Hang-ups | Why not |
|---|---|
| Look for the end of the stream before sending | It races with the server's close |
| Repeat a request that met a hang-up | A write may have been carried out, and a dose must not open twice |
| A connection for each request, once any hang-up is seen | One reboot of a rack would cost that for good |
| **Count.** After two hang-ups at the same number of answers, renew the connection there | The first two still bring a read-back, as any unexpected one does. The number is kept until the gateway restarts |

"Busy" is the only exception that says that nothing was done, so it alone is repeated. "Acknowledge" (5) means that the write is under way, and is treated as one that may land.

**A wrong guess.** To call a unit `silent` when its bridge answers for it, I first stopped counting those answers as refusals. The meter then had no fault at all, since a device with no outputs
finishes its read-back without a request. They are counted again, and a round in which only the bridge answered is silence.

**Tests.** `crates/devices/tests/field/connections.rs`.
