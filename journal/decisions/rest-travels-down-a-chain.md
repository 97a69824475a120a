# Rest travels down a chain

**The choice: rest goes the way that the order went. Each link tells the next, and a link that hears nothing of its owner rests by itself.**

**The problem.** [The sweep](every-output-has-an-owner.md) put to rest only what logic had assigned to. An outside test put a master, a program or a gateway between a phase and its valve, and six kinds of feed stayed open. One put in 199 kg after an abort at 44.

Only the chosen options were built. The others were ruled out by the cases named beside them.

## Loops and gateways

| Option | |
|---|---|
| Have the sweep walk to the actuators | It cannot reach another section, and does not run while its own gateway is down |
| Refuse chains that cross gateways | The guides offer them |
| Put followers in manual, which is saved | A resume could not tell them from those that an operator had taken |
| **Bits in the master's stance** | Chosen. They travel with its `.ACTUAL`, within the holder, so no message changes and there is nothing to model-check |

The way back is the same. A section with actuators of another's phase reads that phase's `.STATE`, and the phase reads it back with a stance. It is good only while both ways work.
The news that work was cut short stands until the phase is heard to have left its work. A flag that stood for a set time could be missed, or could hold a resume.

## Programs

A phase's output may be a request, such as `Open`, or a result, such as `Charged`. To put a result back to zero would break programs that work today.

| What is put back | |
|---|---|
| All that a program with actuators reads | A program that drives a valve and adds up the day's charges would lose those |
| Only switches | A position would stay open |
| What can affect an actuator, a motor or a loop's mode or output | Built, by a walk of the program's instructions, and [undone](../bugs/an-abort-leaves-a-programs-valve-open.md). Totals and limits affect actuators too, and a zero then opened valves |
| **Nothing** | Chosen. A program sees to its own valves |

## The generated test

Its stories now also run with a cascade, a master and a far master in the way, and with phases that leave their outputs on. Every story checks that a pump which an operator has stopped stays off until a resume or a new step.

## Cost

One to three words for each loop of a chain, and about ten for each phase that reaches behind another gateway. They exist only under protocol 15, so a line has these fixes once its upgrade is finished.
