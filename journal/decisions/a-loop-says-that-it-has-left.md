# A loop says that it has left

**The rule: a loop in manual holds its output until a loop that has left it comes back while no other listens. It then takes that one's setpoint.**

**The problem.** [The last design](why-a-loop-does-not-listen.md) had a master work out why its followers did not listen, from their points, the table of forces and its own section's actuators. An outside test then opened valves to 40% unasked in three ways.
Each time the evidence lasted a second, and something else covered it: tracking, a bad meter, or another follower's force. That design had been patched twice already.

**Options.** Only the last was built.

| Option | |
|---|---|
| A third patch for each | A watchdog behind another gateway leaves no trace in any point while the follower tracks |
| Let go as soon as any follower is taken out | With one boiler out for repairs, a second of tracking in the other would lose the master's output. The two stories differ only in who returns first |
| A new point for each loop | It renumbers the catalog, which both releases share during an upgrade |
| **A word of state that travels with `.ACTUAL`** | One holder runs every section, so it needs no message |

The loop that has the valve knows what happened to it. It keeps that in its *stance* (`pid_loop/stance.rs`) until it next works to the loop above. Cascades, masters and overrides all read the same word.

**The return is a handshake.** From its first good reading a follower waits until its master asks for what it measures, or for a second. The master chooses only then, so it takes back whichever follower comes first. A chain of loops does this from the bottom up.

**What it does not do.** A follower that returns while another listens goes to the master's setpoint, as a loop in automatic goes to its own. `latch` prevents that.

**Test.** `a_valve_goes_only_where_it_was_asked_to_whatever_has_interrupted_its_loops` draws cascades, chains, fan-outs and overrides over two gateways. It overlaps take-outs, bad meters, tracking, forces, lost devices, cut links, watchdogs, safe states and blackouts,
and judges each valve in each cycle by a model of one number. The last design fails it.
It also found three mistakes in this one: a loop two levels up took an order for more while the device was lost, a blackout did not count as leaving, and a follower that had never had a reading passed for a lost one.

**Cost.** A follower that comes back waits up to a second for each master above it. Each fed loop has one more word, and each follower two. A master has three fewer. Protocol 14 has no room for them, so masters follow at every absence until a line uses 15.
