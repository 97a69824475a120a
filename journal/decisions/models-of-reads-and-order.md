# Models of reads and order

**Choice.** Reads, survivors' writes and held-up writes each get a small model of their own. The log's model counts states once whatever the copies' names, which brings four and five copies within reach.

## The problem

The ordered log replaced the models `points`, `order`, `held_up` and `reseed`. Set beside release 0.1.0, its own model checked less. Nothing checked that reads never go back, or the order of survivors' and held-up writes.
Four and five copies had only random paths. And `eras` no longer checked a token against a gateway that it leaves out.

## What was done

| Gap | Now | States |
|---|---|--:|
| A `value` never goes back | `reads` puts a reader on the log's model | 76,562 |
| A survivor's readings, and the order of its writes | `merges`, with the log taken as given | 72,447 |
| Held-up writes | `held_up`, with the sequencer's numbers, turns and bursts | 263,505 |
| Four copies, with 2 restarts; five, with 1 | The same numbers of restarts as in 0.1.0 | 90,556; 91,886 |
| A reseed of four | With 2 restarts | 200,354 |
| A token is above all epochs | Checked at every grant, against every gateway | no more than before |

Sorting the copies, by itself, took the first search of three from 1,707,433 states to 485,296. The searches that CI already had lost over 5 million states, and the new ones add about 1 million.

The two old proofs about tokens [cannot come back whole](what-unaided-starts-cost.md). The new check excuses only an era that no covered gateway and no record shows.
It goes by what they know, and not by the epoch that was chosen, so it now catches [the arbiter's mistake that the model once missed](floors-reviewed.md#the-fixes-read-in-turn), in 5 steps.

## What they found

- [One bug](../bugs/a-losing-merge-takes-an-earlier-one-with-it.md), in which a survivor's reading went back on a sound disk.
- We had guessed that waiting for earlier turns is a safety rule of the sequencer. Without it the model still holds: it only makes rivals land in order.

## What did not work, and what is left

A reader on the log's long strides never met a voter with a bad disk, since a stride elects with a bare majority. So `reads` takes single steps, and has one election in CI.

These models do not compose: `merges` and `held_up` trust the log, and neither has the other's writes. A survivor's uncommitted entries, what it inherits from a gateway, and a merge's own version are left to the simulator.
So are reads across a reseed. Changes of the in-sync set on four or five copies still have only random paths.
