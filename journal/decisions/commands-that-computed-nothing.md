# Commands that computed nothing

We published a gap of 165 ms, and said that a takeover loses no cycle. The usual takeover did lose one. Five checks agreed with
us, because all five read the same word in the same log.

## How it hid

A new holder might lack a setpoint that was saved just before it won. Until it had fetched them all, it answered each scan with a
command that had no outputs: *stay where you are*. That kept its lease alive and stopped the gateway from complaining. The gateway
logged it as a `cycle`, with the values that the actuators already had. The scan was then spent, and control waited for the next.

The audit, the simulator's judges, the benchmark, the drills and the outside checker all took a `cycle` for output. So did the gap that
`status` and the console show, and the metrics. The outside checker shares no code with the product, but it shares the log's
format, and the mistake was in the format.

- **We measured the arrival of a message, and promised control.** No check asked whether it would still pass if control did nothing. For the gap and for G4, it would have.
- **The product knew better than its log.** The same command did not put off the safe state, so one part of the gateway already treated it as silence.
- **The bump checks looked at steps.** The simulator compared a new epoch's first command with the outputs before it, and that command was usually
  the one that changes nothing. The benchmark looked for a step in five cycles and found 0.1%. An error in an integrator makes no step.
- **The load had no large write.** Fetching the setpoints is slow when a batch of many datagrams is among them and the network loses some. The standard load wrote one point at a time.

## The choice

| Option | Why, or why not |
|---|---|
| Do not log such a command | It opens a window and raises the epoch, so G1 to G3 need it, and so does a gateway that recalls its epoch from its log |
| A flag on `cycle` | Every reader that does not know the flag goes on counting it. The careless reading should be the strict one |
| Infer it from unchanged values | A steady line computes unchanged values too |
| **A kind of its own, `hold`** | A reader that does not know it sees a longer gap, and never a shorter |

A `hold` answers for its epoch, its lease, its window and its number like any command. It ends no gap. Outputs that the gateway drops,
because they were computed before a device was found, are a `hold` too.

A wrong guess: that a hold needs no `values`, since it moves nothing. A Modbus device is sent them all the same, and the test that finds each
of a device's writes in the log failed. So it has them.

With nothing else changed, five of the simulator's 2,061 fixed seeds broke G4: 363, 1142, 21961, 36380 and 65464.

## The gap, counted again

`2895020` differs from the commit before it only in its log and its checks. Sixty lines of 3, 4 and 5 copies, on a virtual machine
with 32 cores, under the standard load with its new recipe. Each round strikes every line's holder at the same moment.
Three runs each, in order; [the data](../../results/earlier-runs.csv).

| Network | Failures a run | Median, ms | p99 | Worst | Cores | Audit |
|---|---|---|---|---|---|---|
| Healthy | 420 | 200, 200, 200 | 203, 208, 201 | 205, 211, 202 | 7.8, 5.6, 5.9 | clean |
| Busy | 180 | 320, *5,962*, *1,034* | 447, *23,134*, *13,379* | 505, *23,222*, *13,379* | 6.6, 9.1, 7.4 | *G4 broken in two* |
| Lossy | 120 | 296, *558*, *411* | 1,800, *24,618*, *5,058* | 1,859, *24,790*, *5,202* | 7.1, 7.4, 11.0 | *G4 broken in two* |
| Congested | 60 | 759, 765, 732 | the worst | 1,398, 1,791, 1,221 | 7.7, 7.3, 7.2 | clean |

Memory was 1,109 to 1,118 MiB on the healthy network, and up to 1,160 on the others.

```sh
bench="target/release/baton bench --lines 60 --copies mixed --rounds 1"
$bench --case steady,failures --seconds 20
$bench --case steady,kill,power-cut,stall --seconds 10 --network busy
$bench --case steady,kill,power-cut --seconds 10 --network lossy
$bench --case steady,power-cut --seconds 10 --network congested
```

On the healthy network, six of the seven kinds of failure have a median of 200 or 201 ms. The seventh, a cut from the peers only, has 101 or 102.
The runs logged 1,096 to 1,156 holds each, over 420 failures at four gateways.

**Four runs collapsed, and we did not find out why.** In a round of kills or power cuts, most lines went without output for 5 to 25 s, with 56 to 433 needless takeovers.
No promise but G4 was broken. The host was short of cores in those runs: ours waited 370 to 700 s for it, summed over cores and over each pair of networks, against 12 and 128 s
where both held, and an idle thread woke up to 25 to 64 ms late. A bad network is also played by a relay on the same machine, whose lateness we did not keep.
So it might have been the machine, the relay or the product. [The relay was later found ten seconds behind](what-sixty-lines-cost.md#the-collapse) in such a run. Before the recipe and the new count, [one busy round](the-gap-measured.md#one-bad-round-on-the-busy-network) took 1,811 ms.

## What a takeover does to control

A gap says when commands come back, and nothing of whether they are right. `scripts/measure-takeovers` runs two lines of five copies and 16 gateways, with 256 loops
of each kind and 1% of noise on every sensor. One line is left alone. The other goes through 1,000 takeovers in 630 s: 250 each of kills, stalls, handovers
and cuts. The next fault waits until every gateway has a computed command from a new holder, so every loop sees all 1,000. Errors are of the process's true values, and not of the noisy readings.

![Eight levels through a thousand takeovers, and on an undisturbed twin](../../docs/takeovers.svg)

At `2895020`, on a machine that was busy with other work ([the data](../../results/takeovers/baseline)):

| Loop | Integrated error, % of span × s | The twin's | Excess, with its 95% margin | Worst drift at the end, % of span | The twin's |
|---|---|---|---|---|---|
| P-only level, gain 2 | 5,074 | 153 | +3,215% ± 231 | 42.1 | 0.28 |
| PI | 256 | 106 | +141% ± 2.5 | 0.58 | 0.21 |
| PID | 351 | 108 | +225% ± 3.8 | 1.47 | 0.23 |
| Cascade | 325 | 102 | +218% ± 3.9 | 1.20 | 0.21 |

The median level had walked 9.6% from where it sat. An alarm's delay of ten minutes never ended, where the twin's ended after 600.5 s. The audit was clean.

The comparison can resolve 2%. Between two lines as steady as the twin, the 95% margin is 0.7 to 1.0%, and the twin's odd and even loops differed by 0.06 to 0.71%.
That is why there are so many loops: one loop's integrated error varies by 4 to 6% from the next one's.
A P-only loop is judged from where it sat for 75 s before the first takeover, and not from its setpoint, because its offset is set by one noisy reading when the line starts.
There is no disturbance but the noise, which makes this the most sensitive case, and says nothing of how a loop rejects a load.
