# The outside check on several machines, and where the promises give way

## The problem

[The outside check](../../checks/outside/README.md) knew exactly when each fault began and ended, because it did the harm itself. Its checks lean on that: output is
owed 2 s after a failure, and a write may be called saved only if a majority was in reach during that very call. But a kill leaves the kernel's cache, so it
could not test a real loss of power. On separate machines somebody else pulls the plug, and knows the time to a second or so.

## Options

| | For | Against |
|---|---|---|
| Reach into each host, and do the harm from there | the same episodes, and exact times | a program cannot cut its own machine's power, and it needs a way to run commands everywhere |
| Believe a list of outages, with some slack, as the audit does | simple | a second of slack turns the limit of 2 s into 3, and hides most of a cut-off holder's lease |
| Work out the faults from what the hosts saw, alone | exact | a host that was starved would excuse itself |
| **A rough list says what was done, and the hosts' diaries say when** | exact to a beat of 20 ms, and nothing unlisted is excused | 50 probes a second between each pair of hosts |

Only the last was built. It writes the same record as one machine does, so there is one checker. The probes also measure the clocks.

A gateway does not sync its log, so the logs go to storage that keeps unsynced writes. Each life gets a new one. Otherwise a gateway would find
after a power cut a better log than any real one, and it reads its log when it starts.

## The rehearsal

Ten hosts were loopback addresses, each with a monotonic clock of its own, 1,000 s from the next. A power cut was only a kill. Two lines went through 19 episodes in six minutes. The
offsets were known to within 0.2 ms. At `9bf1fc4` the judge found the one breach that had been planned, a gateway that forgot a token, and the same plan on seven hosts passed once that was fixed.

## On real machines

The recorder ran unchanged on ten virtual machines, whose clocks were known to within 1 to 4 ms, and its first run passed. A pass proves little if the power cuts take nothing, so Baton
was run once with its syncs disabled. One blackout then broke eight checks. [The report](../../checks/outside/REPORT.md#on-several-machines) has every run.

The clients' machine is the weak point: it holds the record and the reference clock, and when it was lost, so was a run. Loss and delay were set for all that a host sends,
so they also slowed its answers to clients, and T3 cannot tell that from a slow copy.

## Exceptions are counted

The documents make exceptions to four checks. The faults used to keep away from some, and the checker passed over others in silence, so a run could say
"held" of a rule that is stated without conditions and can be broken at will. Now the faults go there, the checker works out from the record whether the exception
applies, and the verdict names it. In 45 attacks on a forgotten token, after the fix:

| The gateway's log | Who else was in reach | Epoch fell |
|---|---|---|
| kept | anyone | 0 of 18 |
| lost, old or torn | only copies that never knew | 0 of 4 |
| lost, old or torn | also a sibling that was left out or had forgotten, or the survivor on a bad disk | 22 of 23 |

## Wrong guesses

Three new checks misread the documents, and failed on sound behaviour. [The report](../../checks/outside/REPORT.md#new-checks-that-were-wrong-at-first) has each, before and after.

An older one failed in the last run on 60 lines. O6 believed that the epoch which `grant` prints is the token's, but a reseed can bring a majority back before `grant` has looked. Excusing
reseeds would have been simpler, and weaker. The checker finds the token's epoch in the logs instead, and the kept record was judged again rather than a new one made.
