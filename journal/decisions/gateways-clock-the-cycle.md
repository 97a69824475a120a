# The gateways clock the cycle

## The problem

Something has to tick every 100 ms. The obvious choice is the holder: it wakes, takes the newest
inputs that it has, and sends four commands. We began there, and the targets argued against it
before any code was written. These are sums, not measurements:

| | The holder ticks | Each gateway ticks, and the holder answers |
|---|---|---|
| Age of the inputs at the actuator | 0 to 100 ms, as the two timers fall | one round trip |
| Rhythm after a takeover | restarts at the successor's phase | unchanged |
| A lost command | a lost cycle | asked for again within the cycle |
| How a gateway knows that a command is late | estimates the holder's phase and drift | it asked, and has no answer |
| A holder whose clock freezes | stops driving | drives on until its lease is replaced |

## The choice

A gateway scans and sends the scan to the holder, which runs the blocks whose actuators are behind
that gateway and answers at once. An unanswered scan is sent again. The repeats are the retry, the
failure detector and, through their timing, the measure of the network's jitter: one mechanism
where the other design needs three.

The copies that are not driving get a beacon of a few dozen bytes instead of the inputs. They need
inputs only on taking over, and the gateway's answer to the fence brings them, together with the
outputs to start from.

## What it costs

- A loop whose sensor is behind another gateway than its valve uses that gateway's latest scan,
  which may be this cycle's or the last.
- Cycle numbers are per gateway. There is no line-wide cycle.
- Four gateways at four phases would notice a dead holder one after another, and we want most of
  them to agree before anyone acts (see [takeover-by-fence.md](takeover-by-fence.md)). We considered
  a phase-locked loop through the holder, and having one late gateway make the others ask. Both add
  protocol. Instead each gateway drifts, by at most 2 ms a cycle, toward a phase of its *wall* clock
  that is derived from the line's name. It is the only use of wall time in either plane, and nothing
  rests on it: with wall clocks wrong, detection is at most one cycle slower.
