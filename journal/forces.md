# Forces that cannot outlast their time

A loop check needs a valve put somewhere and a transmitter's value faked, and a failed instrument needs its interlock bypassed until it is mended. Baton had none of these. What makes them dangerous is
that they are forgotten, so each must end by itself, whatever fails meanwhile.

## Where a force lives

| Option | Why not |
|---|---|
| At the gateway, which would override its I/O | A second way to move an actuator, beside the holder's command. Loops would wind up against it, and a pair's two gateways would have to agree |
| Two written points for each sensor and actuator | 100,000 more points, and words for all of them in the state |
| A table in the point plane, read by the holder | A successor computes from the gateway's state before it has refreshed its settings. One that had missed the write would drop a bypass for a few cycles, and trip the motor |
| **Sixteen slots for each section, of written points that no catalog lists** | |

So a force is a setting. It is saved, ordered, offered to control, committed in the state and carried through revisions by code that was there already, and no message has changed. A slot is taken with a conditional write,
so two engineers cannot take the same one. Control *replies* to it as it does to a motor's command: that it has taken it, or that it has ended and why. The client waits for that reply, and so learns at once of a force that an interlock refuses.
The points have the last ids of their kind, and are in no family, so no fingerprint, backup or count of points has changed.

## Its time

| Option | Why not |
|---|---|
| A time of day | Nothing that must be right rests on a wall clock. Set back, it would prolong a bypass |
| Count down on the section's clock, as a shelved alarm does | After a blackout that clock goes on from where it was, or from what was last saved. The force would outlast its time by the length of the blackout |
| **A time on the clock of the gateway's present life** | |

Orders already have such deadlines. Whether a force holds is then a pure function of the scan's stamp, which no takeover or lost state can affect. A write that was answered with 503 and takes effect later is bound by the same time. In another life of the
gateway the time means nothing, and the force ends, which is the only honest answer after a blackout. A pair's force carries a time for each partner, since writers change without any failure.

The time is the gateway's own, with no allowance for drift. The 10% that leases allow would end an eight-hour bypass 48 minutes early.

A copy works out the time left for itself too. Otherwise a line with no holder, which cannot reply, would go on showing operators a forced reading in the middle of an outage.

## Who wins

In most PLCs a force wins over everything. Here there is a bypass for that, which is listed by name, so an interlock wins over a force. It must then *end* the force: one that merely waited would start the pump again when
the interlock cleared. The safe state ends it for the same reason. And a motor that was forced off has its command set to stop, or it would start when the time ran out, with nobody there.

A forced loop is treated in each step as one whose actuator was found elsewhere. The first test expected no move at all in the step after the force, and found 0.98%: that is one cycle's integral action on an error of a third of the span.
The proportional kick that it does not make would be 20%.

## Reading an actuator

A loop's `.OUT` does not show a dose, the safe state or one leg of a split range. Only the gateway knows those. As points, positions would have changed the count, the fingerprint and the displays' budget.
A gateway already sends each copy its counters once a second, so the positions go with those, at two bytes each: 2.4 kB a second for a line of three copies, and no more datagrams. The price is that a position is up to a second old, has no version, and is not in history, OPC UA or Sparkplug.

## Left open

- The simulator's random storms make no forces. They are tested on control alone, in three of its stories, and on real processes through kills, a revision, a switch and a blackout.
- A force that stands raises no alarm. It has a metric, and a mark on each page of its line.
