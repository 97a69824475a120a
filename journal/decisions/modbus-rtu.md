# Modbus RTU under the same link

## The problem

Meters and small drives often have only RS-485. Until now they needed a bridge to TCP. An unshipped version had RTU, but as part of a rewrite of `devices`
that would have undone every fix to read-backs, doses and watchdogs.

## The choice

Only the wire differs. A device's address became a `Place`, which is a socket or a port's path, and `Wire::prepare` attaches `tokio-modbus`'s RTU client in place of its TCP one.
Units on one port take turns, as those behind a bridge already did. Everything above that is unchanged. `tokio-serial` opens the port, and locks it.
Either kind of place is stored as its text, so a gateway's list of outputs reads as before.

Three things that TCP gave had to be replaced.

| TCP has | On a serial bus |
|---|---|
| A reset, after which no old answer can come | A unit that has missed an answer rests for another timeout, and the port's buffers are emptied before each request |
| A reset, which also drops an unsent write | Requests are split to fit half the timeout at the bus's speed: 33 registers at 9,600 baud and 200 ms. There is no flow control, so a write has left before it is given up |
| Several clients | One master. The port stays open and locked through failures, and `check` refuses a second gateway, a second line, and a pair |

## Other options

- **Rest the whole bus** after a missed answer. That also avoids a collision, but doubles what a dead unit costs its neighbours. Another unit's late answer is recognised by its id, so only the unit itself need rest.
- **Close the port at each failure,** as a connection is. Two gateways that were wrongly given one port could then take it in turns, and both drive it.
- **A pair on one bus.** The spare reads once a second, and would collide with the writer. Nor can a kernel timer recall bytes from a port, as it resets a connection.

## What remains

Nothing in an RTU frame tells a late answer from the next one of its function and length. So [the first answer after a miss is thrown away](../bugs/a-second-reading-of-halts-pairs-and-limits.md). A device that is as late again is still misread.

It was tested against `pymodbus` on a pair of pseudo-terminals, which have no speed, parity or collisions. It has not met a real adapter, and `serial.conf` has not run under a real systemd.
