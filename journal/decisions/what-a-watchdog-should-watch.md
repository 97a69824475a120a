# What a watchdog should watch

"Feed it only while cycles complete" is plain for one controller, and wrong if taken literally for three. A standby completes no cycles. Nor does
a copy without a majority, and restarting that one is harmful: it is silent for a lease and must catch up, just when a second copy might have come back
to join it. A gateway that restarts forgets that it is in its safe state, and ends any token.

So the test is whether a restart could help. A node is fed while its drive thread finishes turns and its point thread runs. The holder needs no stricter
rule, because the lease is one already: it is renewed only when a gateway confirms a command.

Readiness went the same way. "Ready when serving" would make `systemctl restart` a rolling upgrade for free. But after a blackout the first host
would either time out and restart for ever, or hang its own boot with no watchdog armed. Ready means running, and `baton status --wait` waits for the line.
That insists on two healthy seconds, because a gateway that has just been stopped still counts as driven for one lease.

The `sd-notify` crate sends on a blocking socket, and the feeder has to run on the point thread to vouch for it. Our own non-blocking datagram is a dozen lines.

## Testing units without systemd

systemd could not be run, only its tools.

- `systemd-analyze verify` passes a misspelt key unless it is given `--recursive-errors=no`. The test plants one, to show that the check can fail.
- `security` rated the exposure 1.4 of 10. It says nothing of whether the program *works* in that sandbox. So a test traces a copy and a gateway, and holds
  each system call, socket and written path against the unit. OPC UA, which came later, files its clients' certificates beside the node's keys, where the unit
  allows no writes: hence `--opcua-state`.
- For the runbooks, the test plays `ssh` and `systemctl`, and takes each command line from the unit in the real package.

The upgrade runbook failed its first run: after the gateway's restart the pump was off. It looked like the safe state, but commands had resumed after 1.6 s, and the trip was
"found stopped". A *simulated* pump restarts with its gateway, so the controller was right. The runbooks' line now has a Modbus device, which
outlives its gateway, and the test's claims are unchanged.

## A backup is not a disk

An old data directory carries an old ceiling, which is one of the few things that can hurt a line. So a backup is values by name, restored as new writes.
Written points are not all alike, though. Restoring `TRIP = 0` would release a latch and `CMD = 1` would start a pump, so trips and alarms are never restored, and modes only on request.
