# A request that was given up takes effect when its client's path heals

**Showed.** The packets of `baton set PUMP.CMD=1` to one copy were lost. It saved the start through another, and exited. Somebody saved a stop. The path healed, and the pump ran again.
Any client that hung up could have a later value overwritten so, and a dose began 12 s after its client had gone. `baton-patience-ms` did not help.

**Cause.** A closed socket goes on sending. After a timeout TCP sends only its oldest packet, and the end of the stream follows once that is acknowledged. On a used connection Linux puts
that acknowledgement off for 40 ms. So the copy saw new bytes on an open connection, and made the change. Patience was counted from the last byte's arrival.

**Fix.** There are three parts.

- Our own client closes with a linger of zero, so its kernel drops what it has not delivered.
- If a change comes on a new connection, or over 100 ms after the last answer, the copy acknowledges it at once, waits two round trips, and looks for the client again (`os/src/tcp.rs`). That serves the console and other people's clients. The OPC UA server does the same for a write that bears no time.
- Patience counts from the arrival of the request's head. And no request was sent before the last answer on its connection, so one with a patience was not given up before that time and the patience. It is handled as [a write of that date](a-hasty-opc-ua-client-is-overwritten.md), which replaces nothing newer.

**Test.** Those in `commands/held_up_changes.rs`, and `a_write_that_bears_no_time_is_not_made_if_its_client_hung_up_while_its_packets_were_lost`. They lose real packets, on loopback. That takes a kernel with `TCP_MD5SIG`, so they try it first, and are left out without it.

**Cost.** Such a change is later by two round trips: at least a millisecond, for the timer, and 200 ms at most, or 300 at the OPC UA server. A write with a patience that follows a longer silence gets 409 if anybody has written its point meanwhile, though it may be new. A repeat at once is served.

## The wait refused distant clients

The first version did this, on links with a real delay:

| Round trip | Showed | Now |
|---|---|---|
| 60 ms | Of 25 OPC UA writes that were sent together, 15 to 18 were refused, if they bore no time or a coarse clock's. Each had its own wait, one after another | One wait serves all that had come before it |
| 160 ms | Every write with a patience of 300 ms was refused | The wait takes at most a third of the patience |
| 160 ms | A write without a majority took 1.7 s and 300 ms, the whole of its two seconds | The wait is 200 ms at most, and counts against the write's 1.6 s. The client has its 503 after 1.8 s, where it had it after 2.06 |

A write that bears `baton-sent-us`, as the OPC UA server's do, no longer waits at the copy: its date protects newer values.
With round trips of 10, 60 and 160 ms, a write whose client had hung up was refused in 9 tries of 9.
The tests are `chunks_that_came_together_share_one_wait_for_a_hanging_up` and `the_wait_for_a_hanging_up_makes_no_distant_clients_write_late`,
and `a_write_that_was_held_back_fails_so_much_sooner_and_still_in_its_turn`. Requests must fail in their order, so those just before such a write lose time too, but keep 1.4 s.

## What remains

`a-held-up-http-change-lands-late`. In one run a client sends 90, which the network holds, and then saves 20 elsewhere. In the other it saves 20 elsewhere, and then sends 90.
If no hanging up reaches the copy, every node receives the same bytes at the same times, and the point must end as 20 in the first and 90 in the second. The network can hold the hanging up for longer than any wait.
To date every write by its connection's last answer would refuse any client that keeps connections to two copies and writes a point at each in turn. A dose or a handover has nothing newer to look for.
A patience does not help either if it is a new connection's first request that was held up, with the end of its handshake: that connection has no earlier answer.

Since then a change can bear [a deadline](../decisions/conditions-keys-and-deadlines.md), as all of Baton's own do. One without a deadline or a condition is the limit `an-undated-http-change-lands-late`.
