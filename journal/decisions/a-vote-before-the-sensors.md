# A vote before the sensors

**Problem.** With three copies at 18,000 points a second, a holder that died while a standby was restarting left up to 3.2 s without output, which is past the safe state.
A majority was running and connected. The promise had an exception for it: "a copy that is catching up does not count".

## Two waits, and only one was known
1. **The vote waited for 46,000 sensors,** which no vote rests on. A copy now reaches its standing on the written points alone, and then votes, acknowledges and drives.
   Clients are told `catching_up` until the sensors have come as well (`points/src/replica/opening.rs`). It then asks a majority once more, so what it first shows is as recent as before.
2. **The lease side waited 2 s by itself:** a lease of silence, and a third of a lease for the missing copy to answer before it settles for a bare majority. So with the first fix alone, a
   holder that died in the first moments of the restart would still have been too late. The second wait is for blackouts, in which the missing copy is probably just starting.
   It is now half a cycle if a live voter has answered and the gateways are complaining.

The simulator then found a third, in four seeds of 12,000: the points waited a whole lease for a copy that had answered once and then died. Such a copy has already said whether
our disk is old, so a third of a lease will do. One that has never spoken is still given a lease.

The silence cannot go: a promise of the last life may stand for that long.

| The holder dies this long after the standby's start, ms | 0 | 300 | 700 | 1,100 | 1,400 | 1,500 and later |
|---|---|---|---|---|---|---|
| Gap in the simulator, ms, taking over by fence | 1,631 | 1,350 | 900 | 500 | 212 | 165 |

By waiting out the lease the worst is 1,634 ms. The drill `restarting-standby` does the same to real processes.

## What still does not count, and why
- **A bad disk, or `restart = "strict"`.** A and C save a write, and B misses it. C's disk is rolled back, and A dies. B and C together lack the write, and cannot tell this from
  C having a sound disk. The default goes on as `provisional`; `strict` is the choice not to.
- **A majority of which every copy is restarting** waits the half second. We first counted that too, and the simulator at once found 2.02 s. Without the wait, every staggered
  start of a whole line would pass through `provisional` for nothing.
- **On a lossy network it counts from the end of its silence.** The silence is 1.67 s on a slow clock, and a takeover on the congested network takes 0.7 s by itself.
  Seed 7777 showed 2.4 s from the standby's start. Only a shorter lease would close this.
- **A catch-up rate too low for the written points.** The rate is a limit that the plant has asked for.

## A wrong guess
We first told a stopped line from a blackout by whether the gateways had ever obeyed an epoch. A starting copy cannot see that once their windows have closed.

The audit and the outside checker now owe output to a majority with a restarting copy in it.

## Review
A second reader went through `opening.rs` and the shorter waits, by reading alone, and found no fault.
