# Whose answer it is, and whose turn

## The problem

Outside tests had a level's answer pass for a valve's read-back after a restart, four sensors swap values for good after one stall, and an adapter's echo pass for switches. The limits page also called two late answers in a row
impossible to handle. Each time the gateway believed an answer because it *fitted*, with nothing to show that it was this request's. Three more tests starved a drive's watchdog behind its neighbours on a bus.

## Answers

| Option | Why not, or why |
|---|---|
| Rest a timeout after a miss, and throw the first answer away (what there was) | It is a guess at how late an answer can be. A unit that stays one request behind defeats it, and a miss cost three timeouts, which tripped watchdogs |
| Rest at a start too | The same guess |
| After a miss, believe nothing until a read of an otherwise unused length is answered | It needs the set of all lengths in use, and the reads of running outputs vary. Worked through by hand, a unit that is two behind has the last marker's answer pass for this one's, and then misreads again |
| Function 8 with a nonce | A true proof, but many units lack it, and the library cannot frame it |
| **Keep the list of unanswered requests** | Chosen |

A unit answers in order, if at all. So an answer is its request's if nothing in the list has that function and length. Any answer also strikes out the list up to the oldest request that it fits.
When a read's own shape is in the list, a *marker* of another shape goes first. Usually none is needed, since the read-back after a miss has another shape than the poll that was missed.
A port that has just been opened begins with one entry that fits anything.

The list keeps eight. That is the one assumption, and it is also the way out for a unit that ignores both markers where it ought to refuse them: after eight timeouts the missed read is forgotten, and is made again.
The same list serves every device on TCP, since a bridge gives a late answer the id of whichever request waits. At first it was kept only where a bridge was evident, and [a lone unit's valve opened](../bugs/a-late-answer-opens-a-lone-units-valve.md).

On TCP, ids now count on through batches and connections, from a random start. The library begins at 0 on each connection, and has no way to set that, so single requests now use the framing that batches already had.

Only one read has the form of its own answer: 17 to 24 bits from 768 to 1023. Refusing an answer that equals its request would make one true pattern of switches `bad`, so that read is made in two parts.

## Turns

Turns went in order of arrival, so thirty meters that came due together held a drive off for 1.3 s. Spreading their polls would mend that story, but not dead meters. Strict priority would let a busy drive starve the meters.
Now units that are written, and answered last time, are urgent. The rest pass one at a time, and after each, or after any miss, the urgent have the wire for as long again.

What is left is that several *written* units fail at once, each with one timeout ahead of the sound one. Nothing can tell which will fail, so `baton check` counts that.
