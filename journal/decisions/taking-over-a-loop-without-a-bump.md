# Taking over a loop without a bump

*Replaced by [the committed state](state-travels-with-the-command.md).*

*This design was wrong, and [state now travels with the command](state-travels-with-the-command.md).*

**Problem.** A successor has the saved settings, the outputs read back from the gateway, and computed points that may be a
cycle old or missing. It must go on as if nothing had happened.

Replicating each integrator would put a state that changes every cycle on the network, and it would still be out of date.
Instead the integrator is *solved for*: it is whatever makes the controller give the output that was read back. In virtual
time, with all 300 loops five seconds into a 5% step, the largest difference from a twin run with no takeover was 0.25% of
span. Noise alone moves the noisiest output by up to 0.20% a cycle.

## The setpoint that arrives in the dark
Solving for the integrator swallows the proportional step of a setpoint saved during the takeover. The old holder's working
setpoint, a computed point, tells the successor that a step is due, unless it is stale. For a flow loop at 50% and a step
worth 6%, the first output of the successor was:

| Rule | Step saved in the dark (should be 56.3) | Step made just before the crash, hints a cycle old (should be 56.6) |
|---|---|---|
| Ignore hints | 50.3: the step is lost | right |
| Trust hints | right | 62.6: the step is made twice |
| Trust them if the read-back is nearer the hinted output than the stepped one | right | right |

The third is used. One case remains: hints *newer* than the last accepted command lose the step, and the integral makes it up.

## Manual output
A saved "manual output" would make a loop jump, on entering manual, to whatever was written last week. Having control
overwrite it on entry would race with the operator's next write. So a write to `.MAN` is an order to move, obeyed only in
manual, and the read-back output is the state. `.MANSEEN` lets a successor tell a new order from an old one.

## Cost
Publishing every output every cycle would be 3,000 changes a second for each line. With a deadband of 0.05% a steady gateway
of 75 loops publishes 0.95 a cycle, or 38 a second for the line. Running those loops takes about 4 µs (rough: a busy machine).

## The algorithm against the literature
Against Skogestad's SIMC table, at the real 100 ms cycle with a 10 s delay, all fifteen figures agree within 0.4%. The first
harness shortened the delay by a cycle, to allow for the hold between samples. It passed too, but only within 0.8%, always low,
so the allowance was removed.
