# Replies and orders

**Problem.** Control saved a trip by writing `.TRIP` as a client would, with a new version. A holder that was cut off while it owed one went on trying, and
an hour later its write landed over whatever its successor and the operators had done. The other way round, a write of `.CMD = 1` that had failed could be saved
an hour later, and start a motor.

**Options.**

| | |
|---|---|
| Two points for each, one control's and one the operators' | Clean, but every display and script changes, and control's would still need saving and ordering |
| Drop what a holder owes when it is deposed | It may not know that it is, and a write that is already pending is finished by other copies |
| **Give control's write a version of its own making** | One name, no extra round trip, and to save it twice changes nothing |

**A reply answers a version.** The state holds the version of each setting that it uses. When control changes one, the new version is that same counter, with control as
the author and a serial number from the state. It sorts after the write that control saw, and before any write begun after that one was saved. Among replies, the serial
rises along the one line of committed states, and jumps with the epoch in case that line is lost. So a deposed holder's reply is either the very reply that its successor makes, or an older one.
The holder compares the committed state with what its point plane shows, and saves what is missing. A successor does the same, and needs no list of what was owed.

**An order is stamped.** The copy that takes a write to `.MAN`, `.MODE`, `.CMD`, `.TRIP`, `.ACKED` or `.SHELVE` adds the newest stamp that it has heard from the block's gateway, in a hidden register of
the same batch. Control applies each version once, because the state remembers it. It refuses one that is over 5 s old on that gateway's clock, from another life of the gateway, or from
before the trip or alarm that it would undo, and replies with the old value, so that the point says what is in force. To stop, to lock out and to unshelve are never too late.
A late `.MAN` gets no reply, since that point never said where the output is.

**What I tried on paper and dropped.** The write counter could serve as the clock, if the holder ticked it, but a blackout stops that clock. A stamp in the version's spare bits serves only one
gateway, and a batch can span several. One hidden register for each gateway loses an order's stamp to the next order's.

**The price.** A trip, its alarm and its journal entry are no longer one batch, though they are sent and synced together. A client's write that is concurrent with the one that control answers, and
has the same counter, is ordered before the reply. The point then shows the reply, so the client can see that. The hidden registers are 1,120 on the generated line.

## An order that outlived control

The check from outside shut a latching loop's valve, killed the gateway and the holder, and wrote `.MODE` = auto while they were down. Five seconds later the valve opened. An approximate
start has only the saved values, and a late order looks just like a week-old setting.

| Option | Why not |
|---|---|
| Latch every latching loop at an approximate start | A line with one gateway would drop them all to manual at each restart of it |
| Latch those that are found at their safe or tracked output | Not enough alone: it misses a latch for a bad sensor |
| Control signs each order that it carries out, by writing the same value again | A reply outranks every write with the same counter, so it could overrule a "stop" from that instant. It would also save a write that had been withdrawn |
| **Control saves one more point, `.HELD`** | Chosen. Only control writes it, so it races with nothing |

The same check then saw six valves reopen with no order at all. Their latches had been set while no majority could save anything, and a blackout followed. So the second option is built too, as it
always was for motors that are found off. Its price is that a latching loop which merely wanted its valve shut comes back in manual. An unsaved latch for a bad sensor is still lost.

That was still not all. A gateway went safe, restarted before its holder had heard of that, and got its exact state back, so the valve reopened once more. The rule now holds whenever an
actuator is found to have moved to its safe position. The alarm for an approximate start went the same way: first the gateway remembered it, then the copies, and each forgot in turn.
Its time is now in the state, where it should have been from the beginning.
