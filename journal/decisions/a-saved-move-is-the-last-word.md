# A saved move is the last word at its device

Code: `crates/line/src/gateway/pair/progress.rs`, `Actuators::find`, `driver/pair/outputs.rs`, and `crates/control/src/pid_loop/rest.rs`.

## The problem

Control goes on from where a device is found. That is right after a watchdog or a hand, and wrong when the device only stands where an *earlier order of ours* put it. Two outside tests showed the mistake, each a variant of a bug that had been fixed:

- A rack took 35 single writes of 10 ms. In 5 planned switches of 8, a valve that had just been shut stayed open or opened again.
- A bridge failed just as a valve at 60% was told to go to 5%. The operator's 65% was saved meanwhile, and the valve ended at 5%.

## A writer says what its devices have taken

The holder took the receipt for a command as proof that it was written. A gateway sends that when no write is in flight, which is neither needed nor enough.
At a slow rack the next command always comes first, so there was never a receipt. After 2 s without one, the holder believed whatever the spare read. And a command that was cut short did get one.

Now the gateway compares each output's last acknowledged value with the commands that it has obeyed. It reports the newest command that every output in reach has had, or has had a successor of.

| Option | Verdict |
|---|---|
| Ignore any reading at a switch that is not a stop | It mends the valve that shuts, and still drops one that opens, or a motor's start |
| Let unconfirmed commands explain a reading for ever | An old stop would then explain a watchdog's trip, and the motor would start again |
| Finish each command before taking the next | A stop would wait for a whole pass, and the earlier outputs of a slow rack would starve the later |
| Have each link report the number of the last command that it finished | Every driver and the simulator would need it. The last moves are there already |
| **Compare the last moves with the commands** | One field in a pair's report, and one pass over the outputs while a command is unconfirmed |

## A lost device takes the last move

A loop whose device was lost took only a move toward its safe state, so that no opening would lie in wait. But it judged that from its own last output, which the device might never have had. So 65% counted as "more" than an undelivered 5%, was dropped, and the 5% was delivered.

The loop now takes any move, and the gateway alone decides what is too late, since only it knows where the device stands:

| The last move, from where the device is found | Stands |
|---|---|
| Toward the safe value | For good. Before, it lapsed after `action_deadline_ms` like any other |
| Any other | For `action_deadline_ms`, as an order does |

A new writer or a restarted gateway knows nothing of that move. So the loop keeps it until its device has been in reach for 2 s, and makes it again by the same table if the device comes back elsewhere ([at first only toward safe](../bugs/a-switch-drops-a-bridges-correction.md)). A read-back that finds an output at the value of a write that was given up no longer takes that for somebody else's move.

To let the later move only *withdraw* the earlier was the other option. It leaves the valve at 60% if the bridge lost the write, but at 5% if it delivered that.

## What went wrong on the way

- We thought that the gateway's deadline already covered a lost device. The test of a long outage opened the valve after 6 s: an output that has refused a write stays lost, is still written, and control ignores its read-back. That hole was there before, for a move just ahead of the loss. Control is now told at once that such an order has lapsed.
- The holder's first rule put back any lost output that was found more open than commanded. A story showed that this undid a move by hand, with no order at all.
- The gateway and the holder then each kept a note of an undelivered stop. An outside test showed that a switch, a takeover or a restart during the outage lost it, 7 times of 7. Control's state is all that outlasts those, so the note moved there, and both rules went.

## What is left

A move was dropped, even toward safe, if a single gateway restarted before control had taken it. [That has been fixed since](../bugs/a-restart-drops-a-saved-move.md), and any move that is dropped raises an alarm.
After an outage of over `action_deadline_ms`, a valve that a late write has moved toward safe stays there, though a later move for more was saved. That is the deadline's purpose.
A late write that *shuts* an output after its correction looks like a watchdog's trip, and counts as one.
