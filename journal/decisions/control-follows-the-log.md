# Control follows the log

**The choice: a section's state has one position in the log, and each step takes every entry up to a later one.** The log refuses an order from before a halt.
Control saves whatever its state has that the log lacks. Nothing holds a write back from control any more.

## The problem

Each point had an order of its own, and control saw them in any order. With one link failing one way, a later write overtook a saved stop in 10 tries of 10.
With no fault at all, half a batch reached the valves, because its halts went on at once and the rest waited a round trip. Releases, looks, kinds, replies' ranks and the dating of halts
each made up for a part of that, in 1,700 lines, and six known issues remained.

## What replaced what

| Was | Is |
|---|---|
| A rank and a serial for each setting in the state | One position for the state. A setting notes only whether the log, control or a survivor wrote it |
| Releases, which waited for a look at a majority | Nothing: the log is in order |
| Halts dated by gossip among the copies, and orders judged again when an older stop arrived | The log refuses the order, and its client gets 409 |
| Replies with versions of control's own making | An entry that writes only where no client has written since the state's position. A section ignores the echo |
| A survivor's writes ranked in a gap between counters, after it had fetched the states | A serial of their own. The next holder saves the halts among them as it does replies |
| Waiting 5 s before undoing a write that was given up | A setting that came from the log and differs from it is taken again, once the log has passed the state's position |

## Where the first design was wrong

**Positions on values, in place of chains.** Each value that crosses gateways was to carry the least position that it was computed from, and a start was to wait until its inputs reached its own.
On paper that fails twice. The position must travel the whole chain after *every* order, even through blocks that nothing has touched: at about 150 ms a crossing, the last motor of an idle row of 30 waits 4.5 s of its 5.
And in a circle it never arrives, so the old test of rest would have stayed beside it. So only that test is kept. It now holds back the motor, inside control, and no write.
At first it skipped the blocks that run before the motor in its own step. A congested story showed why it must not: such a block may find the other gateway's value too old to use.

**"A block takes no order until its section has met the report of its trip."** A holder that cannot reach the log would then void a reset that truly came after the trip
(`a_trip_that_is_saved_late_does_not_stop_the_motor_that_was_restarted_since`). Orders carry their gateway's stamp for their deadline anyway, so control compares that with the time of its trip.
An order whose copy had seen the report gets the report's stamp, so missed scans cost nothing. No report needs a number for this.

**The next holder saving all of a dead survivor's writes.** That was built, in three lines, and broke nine stories, which say that a write lost with its survivor gives way to the saved one.
So only its halts are saved. The rest give way 5 s after the holder has heard a majority, as before.

**No marks.** `.HELD` and `.LOCKED` stay. A snapshot has only each point's newest write, so a stop followed by a start that has expired would leave the motor running. The model finds that in 9 steps.
An approximate start needs the same fact, and users' programs may read those points.

**The leader filling in what a client had seen.** The copy instead notes the log's own time when the order comes, counted on from the leader's last word, and the pure function that applies entries compares.
Times compare only within one view, since a new leader may set the log's clock late. Against a halt of a later view the copy counts *back* from that leader's word.
Alone, that let a copy which was frozen with its clock undo a trip, in two stories. So it counts only against clients' halts, and only if the time that it had counted on agrees.
The gateway's stamps were tried as that second witness, and refused a copy that had only missed scans.

## A halt that cannot be saved

| Option | |
|---|---|
| Send every stop to the holder at once | A start that follows may be dated before the scan in which control took it, and be taken back. So it goes only after a second |
| Send it once, with a date | Both dates are lower bounds, so a delayed one could stop a later start |
| **The holder gives a stamp, which the copy echoes while its client waits** | Chosen. The stamp lapses at any client's write of those points |

At first a new stamp was echoed at once, to every copy. Two copies that both thought they held the line then fed a storm without end, in 5 simulated seeds of about 1,200. A stamp now goes only with the next repeat, to the copy that gave it.

The answer stays 503, with words of its own: a program that takes any 2xx for "saved" stays right.

## An acknowledgement, when everything is lost

Two histories leave the same disks: the acknowledgement was carried out, or the alarm cleared and was raised again and that was never saved. Earlier releases asked again in both, since they could not tell
which raising an acknowledgement answered. The log now refuses one from before the last saved raising, so a saved one stands. The price is `an-unsaved-alarm-is-forgotten`,
which was already so whenever control had saved its own note of the acknowledgement.

## A recipe that never arrives

The state counts the steps that were driven without entries that the holder had. After `max_settings_age_ms` of them output stops, whoever holds the line. While pieces still arrive the holder sends holds, so that it is not replaced and the transfer can end.
To keep pieces through a silence was not built: it changes when the transport forgets a message, for all its users.

## Checks

`checks/modelcheck/src/halts.rs` has one motor, two starts, a saved stop, an unsaved one, trips, replies that land at any time, and takeovers by copies with any prefix: 1,068,888 states. Each of its 8 rules is needed.
The simulator's judge checks that every step's settings are those of a prefix of the log.

## Room for a change of logic

A step stops at any position that its holder names. To change over at one entry, hold back from `Settings` the entries after it until the section's position has reached it.
