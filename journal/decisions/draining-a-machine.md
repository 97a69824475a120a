# Draining a machine

## The problem

To patch a machine took a handover and four switches for each line. Nothing moved a log's leader, a home took its line back after 5 s, and nothing said whether the other machines could carry on.
SIGTERM already moves holders and writers, but by then it is too late to say no. `init` needed nothing: it already puts a paired line's home and two gateways on three machines.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where a drain is kept | An entry of the log; the nodes' memory | **Memory.** An entry would outlast several reboots, but somebody must then remember to undo it. In memory the reboot ends it, and no format changes |
| How work stays away | The node refuses it; gives it away whenever it has any; gives it away once for each order, and then goes last | **Once.** Refusing turns one failure into an outage. Giving it away for ever moves a line that only this node can drive back and forth. Neither was built |
| Who says what a loss would cost | The command; each copy | **Each copy,** so that the command, the console and the API agree. The command takes the worst word of any copy that would have to carry on |
| Whether a drained line is healthy | | **No.** At first it was. A script's `status --wait` would then have passed before the reboot had begun |
| `up`, after a paired gateway's SIGKILL | Leave it down, like other nodes; start it | **Start it.** That is how a gateway fences itself, and a parent cannot tell who sent the signal. One hiccup of a laptop left a pair without a spare for good |

A drain only changes who goes first, so no model changed. The log's leader resigns as a deaf one does.

## Figures

| Drained, then without power for 3 s | Samples | Median gap, ms | p99 | Longest |
|---|--:|--:|--:|--:|
| Simulated, each machine | 18 | | | at most 120 |
| 2 lines, real processes | 6 | 106 | | 109 |
| 60 lines | 120 | 107 | **135** | 137 |
| 60 lines, on a host that withheld 1.6 cores | 120 | 112 | **165** | 196 |

Three lines are drained in 0.9 s. **Sixty miss the aim of 120 ms at p99,** though none lost a cycle. Some 100 switches and 20 handovers at one instant on one computer are the guess; it was not traced.
The first of those runs also reported a bump of 4.5% with a clean audit. The second was built to print the loop and its writes, and had 0.12%. It was [traced later](../bugs/a-new-writer-goes-on-from-old-outputs.md).
