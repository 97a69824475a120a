# Blocks that connect

**Problem.** A loop could read only a sensor, and could feed only a loop of its own unit. So there was no selector, no filter, no master for two boilers and no trimmed ratio, and each of those is ordinary work in a plant.

## Options

- **A general graph of function blocks,** with a back-calculation wire beside each forward one, as in Foundation Fieldbus. It can express everything. But the engineer draws every wire, a forgotten back wire is silent windup, and
  every block must define what it does with five handshake states. Not built.
- **Leave it to Structured Text.** A program can already take the lower of two numbers. It cannot tell a loop that it has been passed over, which is the whole difficulty. Not built.
- **A loop without an output.** Chosen. Its users name it, as their `master` or in their selector, and it *reads their points* to learn whether they are listening, where they stand and whether they are stuck.
  The back wire is thus never drawn and never missing. Reading a point already works across gateways, with a bounded age, so a cascade across units needed nothing more.

The cascade within a unit stays as it was, an outer loop that owns its inner one. It settles both in one step, where the new kind takes a cycle or two.

A selector is not a block of its own, but a variable limit on the loop that owns the valve. Manual, tracking, the latch and the safe state then have one owner, and none of their rules changed.
Both loops draw their integrals toward the output that was chosen (external reset). I first thought that the existing rule, which stops the integral at a limit, would do. It would leave the integral wherever it was when the limit came down, however far above the valve that is.

Filters, delays and totals are keys of a calculation, not blocks. One list, one order and one rule for bad readings serve them all.

## What went wrong

- **After the safe state, both boilers' valves went from 0 to 25% in one cycle.** The master never learned that they had been shut. It answered the lost pressure with its whole proportional term, and the followers
  integrated that. A follower now shows *initializing* for a second after anything has moved its valve, and its master starts again from there. The largest step is then under 2%.
- An alarm's deadband applied only to a single point, so a deviation alarm had none. Rather than a new kind of alarm, any condition that ends in `>` or `<` and a number now has both a deadband and a limit that can be written.

## The port

This was first built on a branch that was never released, and then redone on the loop as it had become. The tests of that branch passed unchanged on the new loop. What differs:

- Every input is read with its soundness, so a loop or a calculation that reads another's `.OUT` is bad while that one's device is out of reach.
- A selector's feeder that an operator had put in manual at 100% took the valve's position whenever the owner left automatic, and so became a ceiling. It now keeps what was set.
- `latch` on a master or a feeder could never fire on the safe state, which only the loop that has the valve sees. It is refused.
- Calculations had to stand in the file in the order of their use. [The schedule](blocks-run-in-order.md) now orders them, and only a circle is refused.
- An alarm's `.LIMIT` needs the span of the point that it watches. A search of the declarations for each alarm is quadratic, at 16,000 alarms a gateway, so the points are numbered once without the limits and once with.
- **Two of three** is a key, and no function, because an expression is bad if any input is, and the point of a vote is to do without one. With one bad and the others split it is bad, so an interlock on it trips after 2 s.
- **A rate of change** is the difference between a value and its lag, divided by the time constant. That is exact on a ramp, and needs no memory of its own.
- **A valve that fails open** is a motor whose output is turned round. To keep "1 is open" would have made the stop, which is never late and never lost, the command that shuts it.

## What is left

A second follower that returns to cascade sees a step in its setpoint, since followers have no bias. A master does not see limits below its followers' own. Nothing here has met a real process.
