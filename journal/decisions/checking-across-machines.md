# Checking across machines

On one machine the benchmark is the plant's parent, its enemy and its clock. On several it is none of these, and each had to be replaced.

## One clock

G2 compares two gateways' logs, and with fencing the margin is small: the old holder's last command and the new one's first can be under 20 ms apart.

- **Wall clocks and a stated error.** The audit already had this. But the error is somebody's guess, machines that agree "within tens of
  milliseconds" would blind G2 altogether, and histories carry no wall time.
- **Offsets inferred from the logs**, from commands that reach several gateways in one cycle. It assumes the order that G2 is meant to test.
- **Round trips to one reference**, which we chose. The bound rests on causality alone, and the statement only ever widens, so drift shows as
  error and not as a false verdict.

To test it, seven network namespaces were given monotonic clocks 1,000 s apart. Every offset was found to within 57 µs, and the audit was clean. Then one
host's stated offset was falsified by 20 ms, and G2 was reported broken in 1 of 64 checks; by 200 ms, in 5. So the check can fail, and a guessed error of 20 ms would have hidden something.

## Faults that somebody else injects

Whoever pulls a plug knows the machine and roughly the time. `audit --outages` turns that into each line's faults. It is read at the audit and not by the
load, so that a slip in the list does not cost a run. Times that are only good to a second weaken G3 and G4, so the table of gaps does not lean on them: it takes the longest
gap from before the outage until after the machine is back. That is stricter than the benchmark's window, and covers the return too.

## What it showed

- **A gateway beside the holder costs a factor of nine.** With three lines in five namespaces, a lost holder cost 162 to 171 ms (4 samples), and a holder lost with a gateway
  1,302 to 1,503 ms (9 samples). Placement kept gateways off the *first* holder's host, which we had thought enough. It protects one failure: after
  that, most holders sit beside a gateway. Hence `--gateway-hosts`.
- **Holders piled up.** Each line's second copy was on the next host, so all the lines of a lost host went to one neighbour. Two failures put all three holders on one
  host. The other copies now shift each time round, so a host's lines have many heirs.
- **Holders do not go home**, and a host that starts late begins with none. Moving a line unasked is a risk that we did not want to take for the sake of tidiness: `baton handover` does it.

## On real machines

[The figures](measured-on-several-machines.md#gateways-beside-the-copies) for 60 lines on six machines agree with the namespaces: a worst gap of 184 ms with gateways apart, and 1,569 ms with one beside the
holder. Real loss of unsynced writes, on one machine and on all, cost no saved write. Clock errors were 0.9 to 1.8 ms, well inside the 20 ms that had mattered above.

Two things surprised us. We had sized the machines by what a line costs, but the network's tunnels and the kernel took more than Baton did: the copies used 0.9 cores of a machine that was 2.5 to 3 cores busy.
And the roughest moments were not the failures but the returns, when every client connects at once: all 15 needless takeovers of the first run fell in the seconds after the load began or the power came back.
We blamed the processors, and [it was the network's queue](when-everybody-returns-at-once.md).

## Six hundred lines

We kept each machine's share the same as at 60 lines, so that only the size differed. [Three runs on seventy machines](measured-on-several-machines.md#six-hundred-lines-on-seventy-machines-and-sixty-on-seven)
audited clean, lost none of 19 million saved writes, and had a worst gap of 388 ms. Nothing in the product had to change for the size, as lines share nothing: memory and traffic for each line
were the same to two figures. Each machine of clients audited its own 60 lines, in under ten seconds.

- **The same share is not the same test.** One machine is a fifth of the small plant and a fiftieth of the large, so its return fills a cap that grows with the plant only at 60 lines.
  The large plant has ten times the machines that can stall. The ratio of the p99 gaps, 1.22, compares those two accidents.
- **A ping on every machine explained nearly all slow samples,** fifty times a second at a real-time priority. Gaps came in bursts at one gateways' machine, across all its lines, in the seconds when the ping stalled too.
- **Needless takeovers are still there,** about 1.5 a line-hour at both sizes, against an aim of none on a healthy network. These machines stalled for longer than a holder is given. We did not trace them one by one.
- **A weakness of the trial:** it takes one to two seconds to cut the power of sixty machines, so that outage was listed with up to 2.3 s of slack.
