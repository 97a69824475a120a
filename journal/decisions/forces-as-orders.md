# Forces as orders

**The choice: the log keeps one table of forces. Control takes each as an order, and keeps it and its end in the section's state.**

**The problem.** A loop check needs a valve put somewhere, and a failed instrument needs its interlock bypassed. What makes forces dangerous is that they are forgotten, or come back.

| Where a force lives | Why not |
|---|---|
| At the gateway | A second way to move an actuator. Loops would wind up against it |
| Hidden written points, as in an earlier attempt | Ids are dense now, and registers, readers, survivors and revisions all index by them. Listed points would change every line's count and every backup |
| In the log alone | A successor computes from the gateway's state before it has heard from the log. It would drop a bypass for a cycle, and trip the motor |

The table is the last line of a book, under a number, so an edit that went by an older one is refused and made again. The driver takes it together with the settings of the same position: sooner, a force could overtake a lock-out.

| Its time | Why not |
|---|---|
| A time of day | A clock that is set back would prolong a bypass |
| A deadline on each gateway's clock, as in that attempt | It needs both partners of a pair to be heard, and a write that got a 503 could still start a motor an hour later |

So it is dated as any order is, is taken only within their deadline, and then ends on the section's clock, which takeovers and switches carry on. A restarted gateway cannot say how long it was off, so that ends it.
Its time first counted from that date, so a force of 2.5 s at a copy that had not heard the gateway for a second lasted 1.6. It now bears that silence too, which moves only its end.
The log's leader also ends one by its own clock, for a section that nobody drives.

**An interlock ends a force; it does not suspend it.** One that waited would start the pump when the interlock cleared. So an ended force keeps its seat in the state until the log's table has dropped it. Otherwise
a successor would find it in the table, still within its deadline, and take it again.

**A survivor runs on none.** It may have missed a release, and nobody could release one there.

**Loops and motors follow their forced actuators, and other blocks do not.** A program that assigns a valve once would have left it where the force had put it. The seat therefore keeps the block's own output, and puts it back.

**Reading from behind another gateway.** The forced reading comes from that section's committed state. A successor that lacks the state yet says nothing, and the reader keeps its last value for a moment.

**The cost** is 64 words in each state, which change only with a force, and 8 bytes for each input, actuator and interlock.

**In the simulator** the hazard `Forces` makes and releases them among the storms. The reference controller runs control's own code, so the judge also checks by itself that no motor is on while it is locked out, that
each start has its own order or force, and that no forced motor or remote reading outlasts its time.

**Left open.** A force that is still on its way when a stop is saved lands after it, and counts, for the 2 s that a request may take. The log refuses a start in that case, but it cannot read the table.
