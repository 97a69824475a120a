# Journal

One entry for each key decision: the problem, the options with their numbers, the choice and the wrong guesses.

Bugs have an index of their own: [Bugs, by symptom](bugs.md).

The baseline, against which later figures are compared, is commit `c32ab63`. Three runs under the standard load, on 32 cores:

| Baseline | Gap after a failure, ms | Cores | MiB | Saved write, p99, ms |
|---|---|---|---|---|
| 1 line | 1,302 to 1,402 (three kills) | 0.12 to 0.13 | 22 to 23 | 2.5 to 2.6 |
| 60 lines | median 1,402, p99 1,505, worst 1,602 (540 failures) | 8.2 to 9.6 | 1,054 | 3.9 to 24 |

The second round of work starts from commit `2895020`, the first whose gaps count only computed commands and whose load has a recipe.
On 60 lines and a healthy network its gap has a median of 200 ms and a p99 of 201 to 208, at 5.6 to 7.8 cores and 1,109 to 1,118 MiB.
Gaps in entries from before it are [too short](commands-that-computed-nothing.md).

## Who may drive

- [Timing a lease under drift and pauses](lease-timing.md): whose clock, which margin, and when to renew.
- [The gateways clock the cycle](gateways-clock-the-cycle.md): one mechanism for rhythm, retry and detection.
- [Revoking a lease instead of outliving it](takeover-by-fence.md): noticing a failure without being fooled, and where each millisecond goes.
- [When a holder loses some of its gateways](when-a-holder-loses-some-gateways.md): two late takeovers in a long drill, the class behind them, and a promise that counts from the stamp.
- [Votes ahead of the fence](votes-ahead-of-the-fence.md): the claimant keeps its voters' promises, which saves a round trip and the 2 s; and a first form that was unsafe.
- [The gap, measured](the-gap-measured.md): three designs on three networks, against the baseline and etcd, and the targets missed.
- [A token is a change of voters](tokens-as-leases.md), not a second protocol.
- [A gateway with an old disk](a-gateway-with-an-old-disk.md): a limit that was really a bug, and why some of it must remain.
- [Weighing failure detection](weighing-failure-detection.md) (partly replaced by the table of links): forty rules removed in turn; three went, and a late takeover was found.
- [One table of links](one-table-of-links.md): the holder's lateness is summed over its gateways, and a claimant's time follows its round trip to its voters.
- [Every gateway takes a floor](floors.md): it starts on any disk once it reaches a majority, and tokens stay in an era that a majority has won.
- [Floors, reviewed](floors-reviewed.md): five faults beyond the stated price, what a slow sibling costs, and verdicts on the tests that were changed.
- [Admitting a gateway](admitting-a-gateway.md) (replaced by floors): whom a gateway that had forgotten waited for, and how the arbiter ended the wait.
- [Old images after a blackout](old-images-after-a-blackout.md): the gateways' disks as witnesses, and the half second that they miss.
- [Why the lease is not kept in etcd](why-not-etcd.md): a gateway cannot check its lease, and it breaks the 2 s promise at its defaults.
- [A fence and a write in flight](a-fence-and-a-write-in-flight.md): what Modbus does to the one rule, why the safe state is not a command, and the limit that remains.

## What is true

- [The order of updates](the-order-of-updates.md): counters, crash vectors without numbered lives, and sensors that do not go backward.
- [The ordered log](the-ordered-log.md): one log for each line, by Viewstamped Replication on disks that may be old, will replace that. No node runs it yet.
- [The ordered log's progress](the-ordered-logs-progress.md): go on with it. Simulated, it saves sooner than today's points on every network, and a leader's death pauses writes for 43 ms on a healthy one.
- [Switching to the ordered log](switching-to-the-ordered-log.md): in one step, behind the interface of `points`; what replaces what, and what is still lacking.
- [A survivor that restarts](a-survivor-that-restarts.md): reads that went backward, on good disks too, and three cases that it could not close.
- [A value is what is saved](only-saved-values.md): those cases closed by deleting their machinery, and a start with no last moments.
- [A write that failed](a-write-that-failed.md): withdrawn by its writer or dropped at a restart, and why some must still take effect.
- [Large messages](large-messages.md): a recipe that was lost with any of its datagrams, and a courier with a fixed window.
- [Storing points](storing-points.md): a sealed log against redb, in cost and in 9,000 damaged files, and how it knows that it was cut short.
- [Catching up](catching-up.md): seven holes in the first design, and 50,000 points in under 100 ms.
- [A vote before the sensors](a-vote-before-the-sensors.md): a restarting standby held up a takeover for 3.2 s, for two reasons.
- [One record for each action](one-record-for-each-action.md): why "look, then save" doses twice.
- [How an action ended](how-an-action-ended.md): "accepted" was taken for "done", and an old id for a new one.
- [Whose logic is the line's](whose-logic-is-the-lines.md): a fingerprint that cannot miss a field, and what else looked healthy and was not.
- [Sharing a congested network](sharing-a-congested-network.md): the point plane starved the leases, and how it stopped.
- [Behind a deep queue](behind-a-deep-queue.md): a network that delays and loses nothing kept a plant dark for good, and five steps that ended it.
- [The end of congestion](the-end-of-congestion.md): an outage that was the drill's own, a surge that was ours, a smoothing that made it worse, and live pages that nobody could use.
- [Asking for pages](asking-for-pages.md): copies that never converged without their gateway, answers that did not say what they answered, and two tests that had passed by luck.
- [A carousel for displays](a-carousel-for-displays.md): a fixed budget replaced the streams of the four entries above, and had to learn to yield all the same.
- [The carousel reviewed](the-carousel-reviewed.md): a rule that hid a bug and caused two, copies that could differ for good, and three old limits that no fixed budget can meet.
- [When everybody returns at once](when-everybody-returns-at-once.md): gaps that we blamed on the processors, a full queue, a slow curve, and five seconds of our own.
- [A replica in parts](a-replica-in-parts.md): four cycles that had made it one object, a change proved by equal traces, and a quarter more lines.
- [What a write costs](what-a-write-costs.md): from 9.3 cores to 5.8 by waking fewer threads and running less cold code, an overload that nobody could see, and half a core that we turned down.
- [The slowest writes](the-slowest-writes.md): a save that nothing waited for held up every write, and a burst in which the client gave out first.
- [Failures in a burst, and the peak that fell](failures-in-a-burst.md): writes that the client never sent, drive threads that queued for cores, and what sparing a copy costs.

## Control

- [Fifty thousand points in one page](fifty-thousand-points-in-one-page.md): units and families in the file, and a catalog of 0.4 MB instead of 6.5.
- [A plant to control](a-plant-to-control.md): a cheap simulated process with an unstable reactor in it.
- [Taking over a loop without a bump](taking-over-a-loop-without-a-bump.md): solve for the integrator, and do not lose or repeat a setpoint step.
- [Holding an unstable reactor](holding-an-unstable-reactor.md): a cascade exposes a bump in the derivative; 0.04 K through 100 takeovers.
- [State travels with the command](state-travels-with-the-command.md): control as a pure step whose memory the gateway commits, and why the planned commit rule lost cycles.
- [Standbys that run every step](standbys-that-run-every-step.md): the rival design, its shorter gap on bad networks, and why sending the state twice does harm.
- [Replies and orders](replies-and-orders.md): how a deposed holder never has the last word, and a late order starts nothing.
- [Latches and alarms are just points](latches-and-alarms-are-just-points.md): trips, acknowledgements, shelves and the journal as saved values, and which way each race falls.
- [Structured Text](structured-text.md): a compiler and a counting machine of our own, with a program's memory in the state and its orders judged by the block that takes them.
- [Blocks that connect](blocks-that-connect.md): a loop without an output reads its users' points, so no wire back is ever drawn or forgotten.
- [Blocks run in the order of their dependencies](blocks-run-in-order.md): sort them and cut each circle once, so that a start waits only for other gateways.

## Running it

- [Transport](transport.md): sealed UDP, and replay protection with no disk and no clock.
- [Spares for every large message](spares-for-every-large-message.md): the session adds a Reed-Solomon code while datagrams are lost, and `check` refuses what one command cannot carry.
- [A queue keeps the order](a-queue-keeps-the-order.md): a piece is sent again only once something later has come without it, and silence draws a small poll.
- [Two networks](two-networks.md): every datagram goes on both and the first counts, so nothing has to notice a failure.
- [Threads](threads.md): a drive thread that cannot block, what wakes each thread, and a gateway whose log is full.
- [A status that is true](a-status-that-is-true.md): health follows the outputs that gateways accept, files are compared by a second digest, and reads share control's clamp.
- [A new plant starts from a backup](a-new-plant-starts-from-a-backup.md): `init` writes it to the disks as saved values, lock-outs included, so that nothing is driven without it.
- [An hour under load](an-hour-under-load.md): what levels off, and late cycles that came every five minutes.
- [Running a plant from one command](running-a-plant-from-one-command.md): no stray processes, no blind writes, shares without disks, and when to ask for a token.
- [A console with no server of its own](a-console-with-no-server.md): a collapse at 600 lines, a stream that queues nothing, and a ramp that takeovers set back.
- [Guarding the doors](guarding-the-doors.md): new keys without a restart, a flood that took a line, one that kept operators out, and what fuzzing a live line found.
- [A share for each token](a-share-for-each-token.md): why charging afterwards fails, and an answer that is memory until it has left.
- [Signing in without a token in the address](signing-in.md): a one-time code among copies that share nothing, and an authority that can vouch for nobody else.
- [Numbers that only rise](numbers-that-only-rise.md): why no fixed limit saves a line from one message with the highest version.
- [A whole line over Modbus](a-whole-line-over-modbus.md): how the benchmark got devices, and what they, TLS, scraping and consoles cost.
- [One connection for each address](one-connection-for-each-address.md): units take turns, a write is checked at the last moment before each sending, and a server's hang-ups are counted and not guessed at.
- [What a read-back may be believed](what-a-read-back-may-be-believed.md): a number that is no value is no position, and an output that did not show its write is not sent to what it reads.
- [Doors of their own](doors-of-their-own.md): one message that stopped a copy, why we now speak OPC UA's secure channel ourselves, and two more ways in that were found afterwards.
- [Doors for SCADA and historians](doors-for-scada.md): a shut door that cost 1.7 MB in every process, a panic that stops only its door, and seven things that the OPC UA library did not do.
- [One strict reading of what people type](one-strict-reading.md): pairs, choices, repeated keys and encodings are each judged in one place, and what is ambiguous is refused.
- [What a watchdog should watch](what-a-watchdog-should-watch.md): never restart a node for what a restart cannot mend, and testing units where systemd does not run.

## Checking it

- [What records can prove](what-records-can-prove.md), and what they cannot: leases that nobody sees, and a promise that is mostly conditions.
- [Commands that computed nothing](commands-that-computed-nothing.md): why five checks passed a lost cycle, the gap counted again, and a thousand takeovers beside a twin.
- [Performance, when holds still counted](performance-when-holds-counted.md) and [measured on several machines](measured-on-several-machines.md): every earlier run, by commit. Their gaps are too short.
- [Injecting faults from outside](injecting-faults-from-outside.md): routing rules, a relay and a preloaded library, with no root and no other program.
- [Measuring from outside](measuring-from-outside.md): a thousand failures in three minutes, a bump with no twin run, and four wrong guesses at a collapse.
- [The outside check on several machines](the-outside-check-on-several-machines.md): exact times from a rough list of outages, and exceptions that are counted.
- [Judging control from outside](judging-control-from-outside.md): a rig whose right outputs follow from the log alone.
- [Model checking, and a hostile reading](model-check.md): where the guarantees end, three rules wrongly thought needed, and the bugs that only reading found.
- [Fuzzing at speed](fuzzing-at-speed.md): a warm line from a copy of its memory, a fuzzer that spent half its time on itself, and three values that killed a copy.
- [Bugs found by simulation](bugs-found-by-simulation.md): seventeen, most in the time a takeover takes, and two places where the promises end.
- [A hundred thousand seeds](a-hundred-thousand-seeds.md): stragglers from earlier lives, slack for the slowest takeover, and the stories that pass by luck.
- [One simulator](one-simulator.md): two harnesses that faked a plane, what they had hidden, and where each of their tests went.
- [What the drills found](what-the-drills-found.md): a congestion collapse, a reseed that never ended, and three missing rules that the first drills did not notice.
- [Late reviews](late-reviews.md): a second reader for the last protocol changes, the four bugs found, and verdicts on tests that were changed after failing.
- [Reading the product as a newcomer](reading-the-product.md): a dose that outlived a crash, found where one thing was worked out twice; and what was left alone.
- [Folders, crates and words](the-house.md): where the daemon was cut and where not, and what the words of older entries are called now.
- [Trying it as a newcomer](trying-it-as-a-newcomer.md): a crate with two jobs, a guide that was wrong, prose that only its authors could read, and every test on two cores.
- [A quicker first build](a-quicker-first-build.md): eleven profiles, what each costs to build and to run, and why the package has its own.
- [What sixty lines cost](what-sixty-lines-cost.md): a collapse that was the relay's, calls that went through a table, and a fifth of the CPU won back to under a tenth.
- [Checks that were changed](checks-that-were-changed.md): a second reading of each fault test that was edited after it failed, and the two that lost more than they had to.
- [A second reading of the checks that changed](a-second-reading-of-changed-checks.md) with the committed state and the one simulator: eleven restored, and those that are still weaker.
- [A second reading for 0.2.0](a-second-reading-for-0-2.md): each changed test and each limit has a verdict, what was lost is restored, and a sound dose may stay `unknown` on a bad network.
- [Checking across machines](checking-across-machines.md): one clock from round trips, faults that somebody else injects, a gateway that costs a factor of nine, and 600 lines on seventy machines.
- [What the fixes cost](what-the-fixes-cost.md): every difference between the four releases numbered 0.1.0, with the speed that each gave up.
- [What the console may claim](what-the-console-may-claim.md): it parses text itself, follows each write until its fate is known, and moves no control into the place of another.
- [Breaking the ordered log](breaking-the-ordered-log.md): stories placed by hand, not more seeds, since the random runs never reseed or merge. They found eight faults before anything was built on it, and two more in the cures.
