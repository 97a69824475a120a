# Trying it as a newcomer

Someone who had written none of Baton read everything around its core: the command line, the drills, the audit, the simulator, the
models, the scripts and the console. They then built a fresh clone with an empty Cargo cache, typed in the guides, and ran the tests on two cores.
[The core's reading](reading-the-product.md) is told apart.

## What the reading changed

**One crate did two jobs.** `lab` held the fault injector and the benchmark, and also the arbiter's signing, key rotation, `init` and the HTTP
client, which real plants use. Nobody who wanted to review how a token is signed would have looked in "lab". Those modules used nothing
of the rest, so they became the crate `admin` without a change, and the test of layers now keeps it so.

**Metaphors stood in for names.** A drill was a theatre, with a `Stage`, a `Cast`, `Track`s and `Dice`. The audit was a `Court`. Three
unrelated things were a ledger. A bad network was `Conditions` in a drill and `Weather` in the simulator, where one concept was both a path and
a landmark. Each had a good comment, but a reader needed the comment. `files::write` and `files::publish` differed in who may read the file, which
their names now say. "Nemesis" and "swarm" stayed, because they are the field's own words. After the simulator's renaming, 300 seeds gave the same
counts of every path and check, so no draw had moved.

There was little else: the models' base bounds were written twice, two files were split, and the log follower counted things that nobody read. The reading
found no bug.

## What the trial found

The commands in the guides ran as written. The faults were in what no test had looked at:

| Found | Why nothing had noticed |
|---|---|
| The configuration guide said that saved values are kept by position, and that points must not be added. They are kept by name, as another page said. A line with three points and an actuator added kept its setpoint | Tests run the guides' commands, not their claims |
| The console's page of points opened on the alarm journal's internal storage, with a span of 9 × 10¹⁵ and a box to write to it | Its test began by searching |
| The OPC UA, MQTT and Modbus guides each made `./plant`, which is refused once the README's plant is there | Each test has an empty directory |
| The security guide copied new keys to a directory that the package does not use | It is not one of the pages that a test follows |
| The fuzz targets' lock file lacked many packages | It is outside the workspace |
| The README did not say that a C compiler is needed, that gateways are not redundant, or why a random drill passes with a gap of 14 s | Its authors knew |

The largest fault was the prose. The guides had been shortened until only their authors could read them ("These stand just when nothing may be
saveable"), and "holder", "epoch" and "provisional" were used from the first screen and defined nowhere that a user would look.
[One page](../../docs/concepts.md) now explains them, and about a hundred passages were rewritten, mostly longer. No plant engineer has read the result.

Not tried by hand: the guides that need several machines or systemd, the fuzzers, and the 60-line drills. The machine already had the Debian
packages that the tests need, so `scripts/test` installed only the Python ones.

## Two cores

We expected deadlines to be missed, and were wrong. Under `taskset` on two cores, at `7f7e6cb` and already built, `scripts/test` passed at the first try in
19 min 16 s: 616 tests and the outside check. The drills took 487 s and the tests of the commands 452 s. It used only 11 minutes of CPU, since most tests wait
on real time. A second run, at `bfafa04` with 637 tests, passed in the same time. In both, the outside check passed only by the documents'
exceptions to G6. A first release build took 13 minutes of CPU, and 15 once it was optimised at link time.
