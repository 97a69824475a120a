# What a gateway's cycle costs

Figures are ms of CPU, and in brackets context switches, for each second of one paired line with no clients: four writers and four spares. They are of the test profile, on a machine with three to six times as much work as cores.
Each table's rows ran at the same moment.

## The problem

Of sixty paired lines' 14.7 cores, the gateways' Modbus threads took 3.0 and their drive threads 2.8. The aim was 1.8 together.

A trace showed that a writer's Modbus thread woke nine times in a cycle. Two thirds of its time were outside the kernel, and the dearest thing there was reading clocks.
A poll's 89 answers were each taken apart, decoded, copied and published by themselves. The drive thread then compared 11,000 floats to find 125 changes.

## What was built

| Step | Modbus | Drive |
|---|--:|--:|
| Before | 40.7 (460) | 40.8 (456) |
| 1. Answers go on as bytes, and a moment is cheap | 32.4 (450) | 43.4 (461) |
| 2. One record for each output, and one time for each answer | 28.0 (458) | 46.3 (467) |

| Step | Modbus | Drive |
|---|--:|--:|
| Before | 45.7 (442) | 48.2 (414) |
| 1 and 2 | 31.8 (437) | 50.1 (414) |
| 3. No wake-up but for a request or its answer | 21.0 (284) | 46.1 (371) |

The drive thread's figure varies by a tenth between runs of one build, so none of these steps is shown to have changed it.

1. **A link passes a poll on in one message,** as the bytes that came. The drive thread compares them with the last, sixteen at a time, and decodes only what differs. Nobody keeps the values, which saves 90 kB a gateway.
   A moment takes two readings of the clocks and not three, since only a clock that adds up spans is misled by a stall between them. The log's time comes from the vDSO, which a preloaded library does not bend either.
2. **A command looked each output up in five trees,** rounded its values a dozen times, and read the clocks for each value that it had replaced. The answer's time now dates all that is learnt from it.
3. **Three wake-ups of nine went.**
   - The dead man's switch ran in every paired gateway, though only a `one_connection` device needs it.
   - A scan woke the link only to say when the next would be. The link now expects that, and is woken only if it is early or the link has no timer running.
   - A fourth request rewrote a stopped motor that had just been read as stopped. It goes in one turn of five, if the command writes anything else.

   A request's timeout also leaves alone a timer that will end sooner, and a write asks TCP for its state once and not twice. The tripwire's two timers are still set and cleared for each write, and the next hop is still asked.

Six wake-ups are left: the poll's timer and its answer, the command, and the answers to the heartbeat, the look and the write. The simulated rack, which does next to nothing with the same requests, takes 42 µs for each of its own.

The rack now steps its process when it is asked, which spares its other thread nine wake-ups in ten. Its serving thread went from 9.6 ms to 8.8, and has taken over those steps.

## Where that leaves it

With [the line at rest](one-watch.md) and fewer probes as well, 40 s after the start:

| Run | Modbus, before | After | Drive, before | After |
|---|--:|--:|--:|--:|
| 1 | 41.0 (464) | 15.1 (331) | 42.9 (485) | 28.4 (388) |
| 2 | 41.9 (464) | 16.9 (321) | 44.7 (463) | 33.9 (406) |
| 3 | 41.2 (462) | 16.3 (319) | 40.6 (459) | 28.4 (362) |

**That is 0.55 of the time, and the aim of 0.31 is missed.** A third of the drive threads' switches are preemptions on this machine. A writer's cycle has 31 system calls on the Modbus thread, for 50, and 26 on the drive thread, for 47.

A writer's drive thread sleeps about 37 times a second: for the scan, the command, the receipt, and the standbys' pings. A spare's sleeps 25 times. Each wake-up takes 80 to 120 µs, in which no function has 3%.
A writer's ten wake-ups in a cycle would take 17 ms a line even at the rack's price, and the spares' 4. The aim is 26. So it needs fewer wake-ups, and not quicker code.

## What was not built

| Option | Gain | Why not |
|---|---|---|
| Run the links on the drive thread | Two wake-ups of a writer's ten: about 3 ms, estimated | That thread writes the log. A disk that hung would then hold a write in hand, which the tripwire answers by killing a paired gateway, and which nothing would reset at a single one |
| Take the look from the poll, 10 ms earlier | A round trip: about 2 ms, and as much at the rack | A reset between the look and the write goes unnoticed if only loops' outputs run. That window would be ten times as long |
| Send the heartbeat and the look together, or as function 23 | The same | A device would have to say that it can, and a write that is called back must be alone in its segment. It is a second path through the code that keeps two writers apart |
| Let a spare at rest sleep through the scans at which it is silent | 27 wake-ups: about 2 ms, estimated | There was no time. It is the next thing to try |
| Poll displayed sensors every third cycle | 1 to 10 ms, in an earlier trial | Displays would pay for it |
| Ask the devices only once in a turn of the drive thread | Under 1 ms, by the profile | The second time costs little, since its code is in the cache by then |

**Huge pages for the program's code made it worse.** The profile is flat, and a function's cost hardly depends on what it does, so we guessed at misses in the TLB. With its code copied to huge pages, a gateway's two threads took 60.9 ms for 53.2.
The copies were private, so the likelier cause is the caches, which nodes share through their common code.

## The switch

A writer that dies between two commands is asked 4 ms after its scan was due, and given up 60 ms later. So the gap was 170 ms at the racks.

| Option | Verdict |
|---|---|
| Ask every writer in the middle of each cycle | The median would be about 135. But that adds 160 datagrams and 80 wake-ups to a line's second, and a writer that dies after the question costs as much as before |
| A patience of 30 ms for all | A needless switch cuts a dose, and a crowded host would make many |
| **30 ms for a writer whose last 100 answers each came within 15** | Chosen. A dose or a `one_connection` device keeps the whole 60, as does a single late answer |

The simulated gap is under 145 ms. These are of three real lines, with nine failures in each case, as median / worst at the racks:

| Failure | Before | After | Before, on a busier host | After |
|---|---|---|---|---|
| Writer killed | 168 / 174 | 137 / 143 | 170 / 178 | 164 / 185 |
| Writer frozen | 169 / 171 | 135 / 143 | 170 / 184 | 142 / 181 |
| Machine loses power | 170 / 205 | 172 / 353 | 172 / 387 | 168 / 423 |

**A machine's loss gained nothing here.** A line's gap is that of its worst pair. One late answer takes a writer's haste away for 10 s, and so does a new holder or an earlier switch, which each round brings.
Thirty more losses gave 171 / 200, of which seven were under 145. The three gaps of over 350 ms were not traced. A writer that dies with a command in hand still costs its permit, which makes about 180.

## The slow switch was none

An outside test had seen about one switch in eight take 2.4 to 3.7 s, at a rack that takes single writes of 10 ms and so needs 0.4 s for a command. In 96 switches of five kinds, no such rack went unwritten for over 0.7 s.

The figures came back once the test's own valve was in manual, and the gap was taken at that valve. Requests that only repeat what has just been read take turns, and there were three. So that valve was written every 1.26 s, switch or no switch.
A command that is cut short uses up its turn, which makes 2.5 s, or 3.8. Meanwhile the valve stood where it was wanted and was read by each command, and no pause between two writes of outputs was over 0.21 s.

A slow rack does lengthen a real failover, to about 0.65 s, since the dead writer's permit has room for a whole command.
