# Standbys that run every step

**Problem.** [State travels with the command](state-travels-with-the-command.md), and a successor gets it whole from the gateway. That puts 2 to 4 kB from each gateway
on the network at the worst moment. The usual design for redundant controllers has no such transfer: every standby runs every step. So I built that too, and measured both.

**Result.** The rival has the shorter gap on every bad network, and the same gap on a healthy one. The committed state sends fewer bytes, and has no case in which the state is stranded.
The committed state stays. The choice is close, and the last section says what would reverse it.

## The rival

It is commit `7eefe6f`, which the next commit takes back.

- A command carries the outputs, the step's inputs other than the scan, and a hash of the next state. The gateway commits the step, adds the scan's readings, and keeps the last 50.
- The gateway passes each step on *in the beacon that it sends to standbys anyway*. The holder could have sent it, but the step that matters most is the one just before it dies.
- A standby runs the step and compares the hash. It asks the gateway for steps that it missed. If it is over 50 steps behind, or its hash differs, it fetches a whole state from another copy.
- The answer to a fence brings the last two steps, in one datagram.

It passed the reference judge in all 9,000 takeovers below. It does not handle these:

- **A stranded state.** After a gateway restarts, the holder goes on from a step that no standby was told of. If it dies before they have fetched that, no copy has the state that the gateway
  names. I cut the holder's power just after its first command to a restarted gateway: in 20 runs of 20 that gateway was undriven 30 s later, against none with the committed state.
  A cure must either delay that command until standbys have the state, or start approximately.
- **A recipe** makes a command of several datagrams, which is lost with any one of them.
- **A differing hash** is not reported, and no test provokes one. Outputs travel whole, where differences would be shorter.

It also fails 7 of the simulator's 274 tests, which the committed state passes: the two sets of seeds, the dense faults, and four stories. I did not look into why.

## In the simulator

`cargo test -p baton-sim survey_of_states -- --ignored --nocapture` runs a line with four gateways, each with 75 loops whose meters are noisy. A whole state is 2.3 kB,
or 3.7 kB once every loop is retuned. Both designs were measured on top of `c28d2c2`. The rival's commit has later changes under it, which shift the random draws.

*Checkpoints* is a third design, which I tried after seeing the others' figures. It is the committed state, but every 2 s a gateway also sends its whole state to one standby in turn. The answer to
a fence is then a patch to the successor's checkpoint. It was a sketch of some 90 lines, and has been through this survey only.

The lease plane of one line with no failure, retuned, as kB / datagrams / wake-ups a second. The state's size changes none of these by more than about 2%.

| Network | Copies | Committed state | Rival | Checkpoints |
|---|---|---|---|---|
| Healthy | 3 | 53 / 175 / 299 | 81 / 175 / 299 | 62 / 191 / 315 |
| Healthy | 5 | 64 / 270 / 422 | 121 / 270 / 422 | 73 / 286 / 438 |
| Busy | 3 | 56 / 188 / 314 | 85 / 191 / 318 | 65 / 204 / 331 |
| Busy | 5 | 69 / 291 / 445 | 126 / 293 / 447 | 78 / 307 / 461 |
| Lossy | 3 | 79 / 287 / 400 | 111 / 306 / 416 | 88 / 301 / 413 |
| Lossy | 5 | 96 / 433 / 558 | 161 / 470 / 594 | 106 / 455 / 580 |
| Congested | 3 | 66 / 238 / 328 | 96 / 254 / 342 | 72 / 247 / 334 |
| Congested | 5 | 83 / 372 / 475 | 144 / 411 / 512 | 91 / 385 / 490 |

The longest gap in the 3 s after the holder loses power, as mean / median / p99 / worst in ms, over 300 failures in each cell. On the congested networks a mean is good to about 15 ms either way.

*Congested* fails one line while 59 others send steadily. *All at once* is the same network when every line fails in the same instant, so that each has only its own share of the queue.
It is harsher than a plant, whose lines scan at different phases. Its capacity is 1.25 times each design's own healthy traffic, which favours the rival.

| Network | Loops | Copies | Committed state | Rival | Checkpoints |
|---|---|---|---|---|---|
| Healthy | any | 3, 5 | 164 / 164 / 165 / 165 | the same | the same |
| Busy | as in the file | 3 | 273 / 270 / 344 / 382 | 268 / 267 / 330 / 345 |  |
| Busy | as in the file | 5 | 271 / 270 / 317 / 334 | 268 / 266 / 329 / 355 |  |
| Busy | retuned | 3 | 273 / 271 / 336 / 359 | 267 / 266 / 320 / 336 | 274 / 271 / 358 / 370 |
| Busy | retuned | 5 | 273 / 271 / 340 / 357 | 269 / 267 / 342 / 354 | 269 / 267 / 328 / 350 |
| Busy | being retuned | 3 | 275 / 272 / 338 / 350 | 270 / 269 / 329 / 363 |  |
| Busy | being retuned | 5 | 272 / 270 / 325 / 362 | 269 / 269 / 336 / 353 |  |
| Lossy | as in the file | 3 | 258 / 243 / 457 / 492 | 249 / 233 / 399 / 467 |  |
| Lossy | as in the file | 5 | 269 / 253 / 487 / 700 | 243 / 233 / 400 / 450 |  |
| Lossy | retuned | 3 | 273 / 255 / 484 / 500 | 245 / 232 / 400 / 500 | 252 / 238 / 400 / 597 |
| Lossy | retuned | 5 | 266 / 256 / 462 / 517 | 244 / 233 / 386 / 396 | 258 / 246 / 455 / 551 |
| Lossy | being retuned | 3 | 271 / 256 / 499 / 588 | 256 / 250 / 399 / 533 |  |
| Lossy | being retuned | 5 | 273 / 261 / 483 / 499 | 252 / 245 / 400 / 451 |  |
| Congested | as in the file | 3 | 783 / 773 / 1,134 / 1,332 | 718 / 708 / 1,052 / 1,233 |  |
| Congested | as in the file | 5 | 758 / 731 / 1,091 / 1,405 | 720 / 705 / 1,056 / 1,104 |  |
| Congested | retuned | 3 | 779 / 753 / 1,187 / 1,234 | 749 / 727 / 1,090 / 1,360 | 761 / 745 / 1,132 / 1,229 |
| Congested | retuned | 5 | 769 / 740 / 1,151 / 1,319 | 715 / 701 / 992 / 1,008 | 741 / 731 / 1,029 / 1,128 |
| Congested | being retuned | 3 | 778 / 760 / 1,164 / 1,207 | 759 / 745 / 1,146 / 1,298 |  |
| Congested | being retuned | 5 | 777 / 758 / 1,201 / 1,324 | 747 / 728 / 1,030 / 1,161 |  |
| All at once | as in the file | 3 | 917 / 903 / 1,274 / 1,742 | 768 / 747 / 1,162 / 1,284 |  |
| All at once | as in the file | 5 | 892 / 868 / 1,284 / 1,361 | 748 / 735 / 1,044 / 1,159 |  |
| All at once | retuned | 3 | 994 / 957 / 1,525 / 1,586 | 758 / 732 / 1,058 / 1,223 | 840 / 821 / 1,201 / 1,305 |
| All at once | retuned | 5 | 909 / 885 / 1,324 / 1,555 | 758 / 743 / 1,092 / 1,176 | 812 / 804 / 1,173 / 1,289 |
| All at once | being retuned | 3 | 1,033 / 1,009 / 1,536 / 1,661 | 870 / 844 / 1,452 / 1,546 |  |
| All at once | being retuned | 5 | 917 / 892 / 1,403 / 1,599 | 794 / 782 / 1,077 / 1,239 |  |

## On real processes

The machine had 32 cores and was shared with several builds. These are dev builds, run in turn. It has no instruction counter. Every audit was clean.

`baton bench --lines 3 --copies mixed --case steady --seconds 15`, five runs each. The threads' figures are from `/proc`.

| | Committed state | Rival |
|---|---|---|
| Cores, all nodes | 0.400, 0.373, 0.416, 0.427, 0.426 | 0.374, 0.374, 0.391, 0.436, 0.472 |
| The copies' drive threads, ms of CPU a second | 37, 36, 38, 38, 42 | 55, 56, 57, 60, 66 |
| Their voluntary context switches a second | 211, 227, 171, 200, 202 | 184, 182, 179, 155, 157 |
| The gateways' drive threads, ms of CPU a second | 47, 45, 51, 50, 51 | 44, 44, 45, 51, 53 |
| The machine's lateness, p99 in ms | 1.8, 1.3, 0.2, 0.4, 0.4 | 1.7, 1.8, 2.9, 0.3, 0.3 |

Running every step costs the drive threads half as much again. That is 5% of the plant's CPU, and does not show in the total.

`baton bench --lines 6 --copies mixed --network congested --case power-cut --rounds 3`, seeds 1 to 3, with 18 failures in each run.

| | Committed state | Rival |
|---|---|---|
| Median gap, ms | 789, 775, 780 | 731, 723, 734 |
| Worst gap, ms | 985, 1,091, 985 | 1,099, 896, 1,016 |
| MB sent, both planes | 64, 62, 62 | 74, 74, 74 |
| The machine's lateness, p99 in ms | 8, 4, 12 | 7, 8, 14 |

## Sending the pieces twice

It looked like a free gain. Mean gaps in ms, with three copies and every loop retuned. The first two columns are from other draws than the table above.

| The state's pieces | Lossy | Congested (1,000 failures) | All at once |
|---|---|---|---|
| Once | 274 | 785 | 994 |
| Twice | 247 | 759 | 1,102 |
| Once, and again after 25 ms without a receipt | | 744 | 1,067 |
| Both | | 734 | 1,271 (worst 1,950) |
| The rival | 249 | 729 | 758 |

It matches the rival while one line fails, and does harm when they all fail together, which is the case nearest to the promised 2 s. I had nearly recommended it before I added that network.

## Wrong guesses

- **"The rival's commands are smaller."** A steady patch, outputs included, is no larger than the outputs alone. What the rival adds is each scan's readings, once for each standby.
- **"It wakes standbys more often."** Not when steps ride in beacons. On a healthy network the counts are equal.
- **"A large state is what hurts."** Retuning every loop shows only when the queue is full. Otherwise the cost seems to be having to wait for the slowest of several datagrams from each of four gateways.

## The choice

The rival's mean gap is shorter by 4 ms on a busy network, 20 ms on a lossy one, 40 ms on a congested one, and 160 ms when all lines fail together on that. Judged by the gap alone, it wins.

It pays with 1.4 to 1.9 times the lease plane's bytes, which is a fifth more in all, at all times. And it keeps the state only in copies, which are what fails: with the committed state, any copy that can reach
a gateway can go on exactly, even one that started a moment ago.

Checkpoints keep the gateway as the one sure source, and win back about half of the difference, and two thirds when all lines fail together, for a sixth more of the lease plane's bytes.
So [dropping them](state-travels-with-the-command.md) did cost something. They are the next step if the gap on a bad network must shrink. The rival would be the better design
if states changed by much more in a cycle than their inputs weigh, as programs with large memories might.
