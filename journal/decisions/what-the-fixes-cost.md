# What the fixes cost

*Partly replaced by [the changelog](../../CHANGELOG.md): its use as a guide.*

This was a guide of release 0.1.0 (a8ef3ef6), and "this release" below is that one. It was a diary of four releases, so [the changelog](../../CHANGELOG.md) replaced it.

This release mends [about 300 bugs](../bugs/README.md), and keeps each fix even where it costs speed, availability or compatibility.
This page lists what a plant that runs an earlier release will notice: f9d109e (protocol 6), a12e9b08 (protocol 7), 32bc7c23 (protocol 8) or 613aa691 (protocol 9). The last three have most of the fixes already. Read it before you [upgrade](../../docs/runbooks/upgrade.md).

## Speed

**At the median, a takeover is about as quick as before, and quicker on the congested network. The plant takes 40 to 60% more cores and 30% more memory. A write takes 1.3 ms longer, or 14% when congested.**

The previous release (here the one with protocol 6) and this one took turns on one virtual machine of 32 EPYC cores that ran nothing else, three runs each. A run is 60 lines of 3, 4 and 5 copies under
[the standard load](../../docs/benchmarks.md): 8 s without faults, with some 24,000 writes, and then a kill and a power cut of every holder, 120 failures in all.
A cell gives the median run, and in brackets the worst run. All 12 audits were clean.

| | Healthy network: previous | This release | Congested: previous | This release |
|---|---|---|---|---|
| Median output gap, ms | 167 (167) | 168 (169) | 988 (1,005) | 824 (859) |
| Longest gap, ms | 171 (173) | 174 (174) | 1,640 (1,781) | 1,365 (1,378) |
| Saved write, median, ms | 2.3 (2.4) | 3.6 (3.9) | 170 (171) | 195 (196) |
| Saved write, p99, ms | 4.2 (4.5) | 7.2 (8.1) | 466 (469) | 500 (501) |
| Setpoint to actuator, median, ms | 48 (55) | 47 (57) | 121 (122) | 188 (193) |
| Cores | 5.9 (6.0) | **9.5 (9.9)** | 7.4 (7.5) | 10.5 (11.2) |
| Memory, MiB | 1,223 (1,224) | 1,599 (1,600) | 1,255 (1,257) | 1,634 (1,634) |
| Needless takeovers | 0 (0) | 0 (0) | 0 (2) | 0 (0) |

On the healthy network this release misses [the aim](../../docs/performance.md) of 6 cores by far. A comparison shortly before 613aa691 had only 20% more cores, and writes 7% longer.
Which fixes take the cores and memory was not traced. One is known to take some: every write now wakes each copy's drive thread, so that [a setpoint's wait](../bugs/a-setting-overtakes-a-halt.md) costs no cycle.

**Two comparisons with still fewer of the fixes each had one healthy run of three that missed the aim of 10 ms for a write,** with a p99 of 23.1 and 46.6 ms. The second of those runs, on a busy host,
also lost a cycle in some takeovers after a power cut, with a longest gap of 283 ms. Neither was traced, so later runs without them do not show that they are gone.

Four small fixes came after these runs. Modbus, TLS and the adapters were not measured. [The raw runs](../../results/README.md#what-the-fixes-cost) name the commits, and say how to repeat them.

**A start's [wait for earlier writes](../bugs/a-start-overtakes-its-permissive.md) hardly shows on a healthy line.** From the request to the coil, 300 starts took 59 ms on average, against 55 ms with 32bc7c23, and 95% took
at most 104 ms, against 101. Stops took 60 ms against 61. That was three copies on loopback, on a busy machine, and most of it is the wait for the next cycle.
Under 800 starts a second the copies took a quarter more processor time. On the simulator's congested network, the median from "saved" to the output rose from 130 to 160 ms, and with a copy away from 130 to 190 ms.

## Formats and protocol

**Each line must be stopped for the upgrade, and there is no way back** but a new line and a backup. The new release reads the disks of all four earlier ones, with every saved value.
No file's format has changed since 613aa691, so a stopped line can go back to that one. A copy of the other three refuses a new disk, and they are the "earlier release" of this table, but for the protocol. A gateway of 32bc7c23 does start on one, since a gateway's files are as that release wrote them.

| What | Change | An earlier release |
|---|---|---|
| The protocol between nodes | 6, 7, 8 or 9 becomes 10 | cannot talk to a new node |
| A copy's `points.log` | format 3, 4 or 5 becomes 6. The file can hold [what a survivor inherited](../bugs/a-survivor-forgets-what-it-inherited.md), notes when it was created, and gains an extended attribute, `user.baton.synced.N` | refuses it, and leaves it untouched |
| A copy's receipt of its last save | is new, and [lies outside its data directory](../../docs/nodes.md). Each copy of each plant leaves one small file there, and names it in `receipt-path` in its data directory. One that 32bc7c23 wrote is not believed, so start a copy once after the upgrade before you copy its files elsewhere | ignores it |
| A node's `ceiling`, `fence` and `positions` | name their owner, as `format-3`. a12e9b08 wrote `format-2` | refuses them, if older than 32bc7c23 |
| A gateway's `fence.seal` | is new, and is written with each fence but never synced | ignores it |
| A second copy of a gateway's `fence` | is new, and [lies outside its data directory](../../docs/arbiter.md). Each gateway of each plant leaves one small file there | ignores it |
| A gateway's `uncommanded` | is new, and says since when it has waited for its first command. It has a second copy too | ignores it |
| A gateway's log directory | gains the extended attribute `user.baton.newest`, and a file `.probe` if it is on a disk of its own | does not use them |
| A gateway's `positions`, after a token | gains two numbers, which the gateway syncs up to ten times a second while a survivor takes writes | refuses it already |
| A new plant's `public-keys.toml` | has the line's identity and its nodes | f9d109e refuses it |
| The arbiter's `request.json`, `token.json` and passes | have new fields. Upgrade the arbiter's machine too | cannot use them |
| An older plant's data directories, and after a rotation its `public-keys.toml` | get an identity, and a file `origins` | refuses them |
| A copy's list of used links to the console | is made at its first start. A copy that has run without one takes it for lost, and refuses the links from before. `baton up` and `baton console` make new ones | made it when a link was first used, if older than 32bc7c23 |
| A backup that is taken from a survivor | says `from_survivor` | refuses it until that field is deleted |
| `api-tokens.toml` | has a `public_key` for each new token | f9d109e refuses a file with such a token |

## When a line now waits

`baton status` says what a line waits for. Where that is a node, bringing it back ends the wait.
Two waits of a rebooted gateway are a step back even from a12e9b08, which drove it after a reboot of under a second, or on the word of siblings that had rebooted too. [Either could let an epoch fall](../bugs/an-image-can-hide-a-generation.md) if its disk was an image.

| When | What stops | What else ends the wait |
|---|---|---|
| After a blackout, a copy is missing | output and writes | [Replace it](../../docs/runbooks/replace-a-copy.md). Or, for output alone, `baton arbiter grant plant --line LINE --survivor COPY` |
| One copy is away, and another restarts | writes at once. Output after about 32 s, or at once if a gateway is missing too | the same |
| The same, after a token has ended | writes, and any new token while output goes on. Output stops at once unless a copy other than the survivor has caught up, or two on a line of five. Such a majority also replaces a survivor that stands still for a second, which ends its token for good | the same |
| A token has ended, and a majority's votes get through but not its points | output, at once and not after 30 s, if the survivor is elected again or the line has five copies. Also while the holder has a write of which it cannot learn whether it was saved | open the copies' points ports to each other |
| A gateway starts after a reboot however quick, on files from a backup, or for the first time since the upgrade, while a copy is away or empty and half the gateways are too. A line's only gateway is such a half | that gateway's output | `baton arbiter admit plant --line LINE --gateway GATEWAY` |
| All the gateways that answer start in one of those ways, after over a second, while a copy is away. So a power cut to the gateways stops a line that lacks a copy, unless it is provisional | their output | the same, for any one of them |
| A gateway starts in one of those ways, and reaches fewer than most copies, unless most gateways are at work | that gateway's output | the same |
| Every copy starts at once, one with a lost disk, and no gateway runs | reads and writes | start any gateway, with an empty disk if need be |
| A reseed, when a copy is away and every node that runs has lost its disk | the reseed. The survivor drives | start that copy, with an empty disk if need be |
| Most copies' data directories have been put back at once, or rolled back with their volumes, or copied, even faithfully, across a reboot or to another machine or path | output and writes | [`baton arbiter grant --reseed`](../../docs/runbooks/replace-a-copy.md), which keeps every value if every copy runs |
| The survivor's disk is empty, corrupt, old or copied | `baton arbiter grant` and `request` refuse it, also with `--yes` | `--accept-lost-disk` |
| A node's directory has a file of another node or plant | that node does not start | move the directory away |
| At an older plant's first start, a copy's disk has a saved value that no other copy in reach holds, even on a `provisional` line | that copy, and so output, writes and any reseed. Another copy that is made the survivor gets no values from it | Start the absent copies. If all are there, [one disk is foreign or old, or has missed a reseed](../../docs/nodes.md): give its copy an empty one |
| In an older plant, a node comes with a second disk from before the upgrade, even an image of its own | that node exits | give it an empty one |
| Control has lost its state, and starts approximately | latching loops stay in manual, and an automatic pump may trip. Every idle one does if its gateway's machine has rebooted or its log is lost | `baton set`, [as after a blackout](../../docs/runbooks/blackout.md) |
| A line is reseeded, and in the same outage a gateway loses its log or its machine reboots | every new dose at that gateway, for up to 75 minutes. They get 409 | [`"fresh": true`](../../docs/api.md), or `baton act --fresh` |
| A device refuses its heartbeat or a safe value | its commands, or its sensors | repair the device |
| A device acknowledges a stop, and still reads as on after a second. One that will not go as low as off does so at every stop | that actuator's commands, and the line is `degraded` | repair the device, or [set `raw`](../../docs/modbus.md) |
| For over a second, each command to a device ends in a read-back, though no write fails | its commands, and after `hold_ms` it goes to its safe state | repair the device |
| A copy's disk is full or hangs | it reads newer points as `stale` | repair or replace it |
| No majority answers, and there is no survivor | `baton backup` and `restore` fail | bring a majority back |
| With `restart = "provisional"`, the majority needs a provisional copy | `baton backup` fails, though the disks may be sound. So does a read with `"confirm": true` at a serving copy | bring back or replace the absent copies |
| A running copy's data directory is deleted, emptied, moved, mounted over or put back from a backup | that copy saves nothing, and its disk shows as failing. So does a gateway's, if it is moved or replaced | put it back, or restart that node |
| A running gateway's log is deleted or moved, and cannot be made anew | its commands, at once and not up to five minutes later | give it a directory that it can write to |
| A survivor drives | `baton backup` replaces no file but a survivor's backup, so a nightly one to a fixed name fails | give it a name of its own |
| A gateway's state cannot reach a survivor | writes that name a point which that gateway uses, even if other gateways use it too | write the other gateways' own points |
| A survivor's token has ended | it says `provisional`, on a `strict` line too, where it said `serving`. When a majority is back, its readers wait for one round trip. If each sync takes over a second, it may stay `provisional` for as long as writes keep coming | bring a majority back |
| On several machines, a copy is down. On one, a copy is frozen | `baton token revoke` fails, though it holds wherever it has arrived | run it again when the copy is back |
| No copy's long datagrams reach a gateway, and it is to take over 64 settings at once | that gateway's output, after 3 to 30 s | Nothing. It [used to run on without them](../bugs/a-stop-waits-behind-a-recipe.md), and without any later stop |

The first two come from `restart = "strict"`, which is now the default. **A line's file that says `provisional`, as those that f9d109e made do, keeps it,**
with [its risks](../../docs/promises.md): a lost write, a second dose, a lower epoch.

Three short waits end by themselves. A token takes effect no sooner than 2 s after a majority's last renewal or a gateway's start. A majority that follows a token waits up to 1.5 s if
a gateway is missing or has lost its disk. A holder that finds an overdue write takes up new settings up to 0.8 s later.

## Files that are now refused

Nodes refuse whatever `baton check` does, so run the new one before you stop anything. It must be able to read the nodes' keys.

| Refused | What to do |
|---|---|
| `[mqtt]` on a line whose points' names come to over 4 MB, which [could never be published](../bugs/a-line-too-large-to-publish.md) | shorten them, or leave it out |
| `cycle_ms` outside 10 to 200; `hold_ms` under 2,000; a lease, `max_input_age_ms` or `action_deadline_ms` too short to work | see [the limits](../../docs/configuration.md) |
| Over 250,000 written points, or over about 16,000 sensors that blocks read behind one gateway | split the line |
| Over 16,000 alarms behind one gateway, or over 2,000 that other blocks watch | spread them over more gateways |
| An `action_deadline_ms` under 650 (six cycles and `retry_ms`), if an action has an interlock that is not a sensor, or a motor has a condition on another block | raise it |
| An `action_deadline_ms` under 1,650 (that and twice `max_input_age_ms`), if a motor has a condition on a block behind another gateway | raise it |
| Two lines that drive one Modbus device | if they are really two devices, [name their `network`](../../docs/modbus.md) |
| Two gateways of one line at one Modbus address, where one has unit id 0 or 255 | give each device its true `unit_id` |
| A line whose nodes mix IPv4 and IPv6 | make a new plant on one of them |
| An edit to the order of the nodes, or to a node's address or port | make a new plant, and restore a backup |

## What programs will see

| Where | Change |
|---|---|
| Reads | They may ask for `"confirm": true`. `stale` is said sooner, and a written point's `age_ms` is a little higher |
| Watches | A write that is being synced is shown one look later. A watch ends if its copy needs over 600 ms to check with a majority, as a former survivor may on a slow link. OPC UA items are then bad until the check is over, and a holder's Sparkplug node is born again some 3 s later |
| Writes | One whose client hangs up early may never be made. There is a new header, `baton-patience-ms`. A large write that has waited for a second gets 503. With the new header `baton-sent-us`, one that may have been overtaken gets 409 |
| Starts, resets, changes to automatic and manual moves | Each [waits for a round trip](../bugs/a-start-overtakes-its-permissive.md) from the holder to a majority, and so does the rest of its batch, but for stops. It misses its cycle that much more often, and costs a question to each copy and its answer. A holder that no majority answers carries out none. A start that reads another block can come a cycle later |
| Setpoints, tuning, and values that lift an interlock or grant a permissive | Each [waits for such a round trip too](../bugs/a-setting-overtakes-a-halt.md), with the rest of its batch. At a holder that no majority answers it takes effect when the line has been handed over, after about 3.5 s, and no longer at once. If no copy is in touch it waits until one is, as a write does that the holder has missed, and `max_settings_age_ms` limits the output meanwhile. One that a new holder learns of only from its refresh takes a second round trip, and after a token the outputs are held for that. A motor in automatic that reads another block can start a cycle later |
| A start whose conditions read a block that reads another, or is behind another gateway. A dose whose interlocks read any block | It [waits until those blocks are at rest](../bugs/a-start-overtakes-its-permissive.md#chains-of-blocks): not at all if nothing has happened to them, a cycle or two after a write or a takeover, one more for each block that changes, and about 3 s once one of their gateways falls silent. A survivor's waits too. If its deadline passes first it is not carried out, as with more than about 25 separate starts at once of which each reads the one before, or while a gateway of the chain is still driven but too slow to be read (a round trip of about 440 ms). [Releases that read its motor wait behind it, and others pass it](../bugs/orders-suffer-behind-a-chain.md) |
| An order that still waits when a new holder makes an approximate start | It is taken back, if it came before that holder had asked a majority for the settings |
| Actions | One whose interlock is on a written or computed point begins a cycle or two later, and on a congested network about 0.3 s. If that point's block is behind another gateway the wait doubles, and while that gateway is away the action is `expired`, not `refused`. `done` means within 200 ms, at the device, and comes a round trip to the device and one to the slowest copy later. It waits until a copy is in reach, and up to half a second for one that has just fallen silent. A copy whose clock jumps or races during a dose has it called `cut`, as `clocks_disagree`, and most copies together can shorten it. `cut` has two new reasons, that and `late`. A dose whose opening write is lost is `cut`, and not opened by another. On a device that is slow to show a write, `done` comes that much later. If that delay is over about 100 ms (less on a slow device), or longer than the dose, doses give the right amount but can be `cut`, as those just after them can be. An id that is repeated after a reseed gets 409. So [can a new one](#when-a-line-now-waits), unless the request has the new field `"fresh": true` |
| Status | `healthy` [asks more](../../docs/commands.md), so a slow disk shows as `degraded` more often. There is a new fault, `misses_commands`, and there are two new fields: a copy's `lost_disk`, and a gateway's `disk_fails` |
| Commands | `arbiter grant --yes` and `arbiter request` fail for a survivor whose disk is lost, unless given `--accept-lost-disk`, which `grant --reseed` implies. `act --fresh` and `rotate --after-theft` are new. `backup` replaces no device or link, and can fail on a line with over 75,000 settings that never rest. `--help` fails if it cannot be written |
| `baton set` and `restore` | A batch with an order [first asks a majority for its points](../bugs/a-command-gives-an-order-twice.md), and fails if its answer is lost and they have been written since. A plain `restore` leaves out points that actuators follow, which the catalog now names in `follows` |
| A change over a new or quiet connection | It [waits for two of its client's round trips](../bugs/a-held-up-request-lands-when-its-path-heals.md): at least a millisecond, and 200 ms at most. A write's wait comes out of its 1.6 s to be saved, and can leave the requests just before it with as little as 1.4 s too. On a link with a round trip of over 100 ms, every change waits. So does an OPC UA write that bears no time, or the same as the request before it, for up to 300 ms. With `baton-patience-ms`, a write after a longer silence gets 409 if its point has been written meanwhile. Baton's own clients end their connections with a reset |
| Alarms and health | `/v1/alarms` gains `quality`, and `/v1/overview` `alarm_quality`. `SYS-COPY-name`, the `ServiceLevel` 100 and the alert `BatonCopyDegraded` are new. A line is `degraded` while a copy cannot record changes |
| Distant watchers and brokers | Where round trips take 100 ms more than their shortest, events and Sparkplug messages of over 4 KiB come [at most once in a round trip](../bugs/a-slow-reader-gets-old-values.md) |
| Connections | One on which anything has waited for a second is closed after its next answer |
| Tokens | New ones have 64 characters, and old ones still work. `GET /v1/tokens` is new. The console needs a browser with Ed25519 |
| Points | Each motor gains `.HELD` and `.LOCKED`, an automatic one `.ON`, each alarm `.TAKEN`, and a line with alarms 500 `JOURNAL.ALARM*`. A point that is removed and added again has its old value |
| Epochs | A token's is seldom large any more. A gateway's start beside absent nodes changes the epoch, by up to 8,192. The record of changes gives a pass's `epoch`, and not its `generation` |
| [A gateway's log](../../docs/nodes.md) | `start` gains `identity`, `ended`, `gap_ms`, `file` and `follows`. `cycle` gains `tripped` and `taken`. `log_gap`, `log_refilled`, `uncommanded`, `action_refused` and `action_expired` are new. `action_done` and most `action_cut` records now follow the closing move. A later `action_cut` overrules an `action_done` |
| `processes.json` | gains `realm` and `certified_since` |
| `baton audit` | `--max-gap-ms` counts the gap at a log's end, so collect all logs at one time. A plant's directory fails if a gateway has no log, and so does a log with a gap in its files' numbers, which earlier releases left after a full disk. Collect logs with `rsync -X` or `cp -a` |
| `baton monitor` | writes a job and a token for each line |
| A slow OPC UA write | One that has taken 50 ms to get its version waits for two more round trips, and so do the writes behind it at that copy. It is refused if one of its points has been written since it was sent, or a copy that has taken any write since then is out of reach. A slow client, or one whose timestamps are whole seconds, can so be refused needlessly. Adapters are told the copy's `clock_us` |
| Many OPC UA clients | A server takes about ten subscribers to a whole line, and refuses more than 2,000 items to each further token. When it is full, a token with more than an equal share [can lose a subscription, a connection or a session](../../docs/opc-ua.md). Busy tokens share half of its thread, where each had a quarter |
| OPC UA | A write that has waited for a second is refused. A server holds 1,024 sessions, not 4,096, and a session 256 continuation points, not 5,000. Each token has a share. Subscriptions' priorities are ignored. After a broken connection, a client is told its values again |

## Other costs

| What | Cost |
|---|---|
| Writes | One more round trip when copies take writes at the same moment. One more sync at each copy that did not help to save a write, and a read there can wait for it. Three more system calls for each save, and one more small message for a large write |
| Orders | One more datagram to each copy outside the quorum, and 20 to 75 bytes for each gateway in an order's messages. A start that closely follows a stop or a reset [is taken back](../bugs/a-quick-restart-is-taken-back.md) if its copy hears the others two cycles late, even where it hears the gateway on time. So is a manual move after a change to manual |
| A write that fails | One more sync at each copy, and a message between each two. To finish saving a write whose copy has died takes up to two more. A copy that returns with such a write asks the others about it. If one that denied having it acknowledges it after all, the writes in flight gather their acknowledgements again |
| Many writes at once | They [take turns](../../docs/points.md), and one whose turn comes too late gets 503. In simulation, with a round trip of up to 100 ms, a burst of 450 writes of 80 points is saved if no other copy is taking one. 32 clients with batches of 100 points save 485 a second, not 490, and 395, not 407, if a sync takes up to 50 ms. After a blackout in the middle of such a burst, on slow disks, output takes up to 4.1 s. A snapshot with over 500 values in its batches takes one more round trip |
| Slow links | Where nothing is lost and a command takes 20 ms or more, a write can wait 20 ms for its query, a burst takes about three more round trips, and a write whose first helper is dead two more. While leases take over 200 ms to be answered, a lost write is repeated more slowly. Where nothing is lost, a copy that has been cut off asks every 200 ms, not 100. If a recipe's writer dies, a copy that has part of it fetches it half a second later. A candidate behind a queue stands without proving its links. A new holder that has missed recipes can use a saved setting a few seconds before its own clients are shown it |
| A survivor's writes | They give way to a saved write that the survivor had missed |
| Takeovers | A candidate proves its links with long probes: 2.4 kB each, and about 35 ms more on the congested network. Where the round trip is over a cycle, the outputs are held for one round trip after a successor's first command. Each command is a byte longer, and about 15 for a gateway that obeys nobody yet |
| A copy that starts while a `provisional` line is dark | If some gateway cannot tell it the newest epoch, it may cost a candidate another election, and each voter a sync, though they could have done without it |
| Takeovers beside a restart, or under loss | One more round trip if a voter that is needed has just been asked by a starting copy, or its earlier answers were lost. Each vote is about 11 bytes longer. That keeps [an epoch from falling on wrong clocks](../bugs/fast-clocks-let-a-majority-forget-an-epoch.md) |
| A claimant whose votes are held up | It only repeats its request, so its first lease is that much older. After half a second a rival may be backed, and after a second it [stands again](../bugs/a-deaf-successor-is-replaced-late.md), in a new epoch |
| Takeovers within ten seconds of a loss | They [repeat their questions sooner](../bugs/a-takeover-is-late-as-the-network-turns-bad.md). Behind a deep queue, 95 simulated storms of 2,500 were late, against 91 |
| A new line's gateway that the arbiter admits | It [starts approximately](../bugs/a-new-lines-first-start-is-approximate.md) if the first election fails too |
| Motors | Each has [one more word](../bugs/an-overtaken-stop-undoes-a-later-start.md#the-same-order-started-the-motor-twice) in its gateway's state |
| A survivor that stops | For about 2 s, a copy that was waiting to replace it asks for votes 20 times a second, not 2 or 3 |
| A scan of over 8 kB, or about 2,000 sensors | It is about 3% longer while a command is late, and a quarter longer until 3 s after the network last lost a piece of one. On a link that its scans nearly fill, a gap of 1.4 to 1.8 s grew by up to 0.3 s. The readings that such a gateway gives while it starts are longer in the same way. Smaller scans go as before |
| Bad networks | In simulation, when congestion sets in all at once, 0.9% of lines change hands needlessly, where 0.6% did. A takeover on the busy network takes about 25 ms longer. On a saturated one, 2 takeovers of 6,000 missed their 2 s, by up to 11 ms, where none had before [the last changes for deep queues](../bugs/a-burst-fills-a-deep-queue.md) |
| A gateway's slow restart, with no sibling and a copy away | Its start is approximate, where one that had to wait for the arbiter was not. On a line that has other gateways it takes up to 1.5 s longer, to wait out a survivor that it may have forgotten |
| A `provisional` line's second copy after a blackout | If the first is voting already and the gateways are still starting, it waits 50 ms for the third, not 500. So it is more often `provisional` for a moment |
| A copy's first start after the upgrade, in an older plant | A tenth of a second longer, and as much again for each 768 written points if the copies' disks differ |
| A temporary directory that hangs, outside systemd | It holds up a copy's saves, and a gateway's start and the saving of its fence. The units use `/run` |
| Disks that hang | Without a sync a line has 24,576 takeovers or 32 new eras, where it had 32,768 takeovers |
| A restart during an outage | The time without commands before it counts against `hold_ms`, so the safe state can come sooner after the start |
| The arbiter's records | A request and a token now carry a write's counter, signed by a copy, so the arbiter must be of the same release as the line. If its records are lost, tokens are numbered afresh from the line's generation. A second survivor's writes may then give way to the first's, as they may after a rotation of the keys or a false request |
| Slow links | Displays, catching up and recipes give way to the leases. In simulation, with a quarter of a link to spare, a restarted copy serves after 7 s, not 4. On a slow link that loses nothing, a takeover begins about 0.2 s later |
| Unused links | Nodes ping the ports that an idle line does not use, now and then at full length: about 20 kB/s on a line of three copies, and 43 kB/s on one of five. Gateways that cannot reach each other's lease ports make a line `degraded` |
| Idle disks | Each copy syncs a few bytes every 0.7 s, and each gateway every 0.6 s, to find a failed disk. That is about 0.5 GB a day at each idle node, so [allow for it on small flash disks, and where many lines share one](../bugs/healthy-with-an-idle-disk-failed.md). A write can wait behind such a sync |
| Readings from behind another gateway | They need a round trip under about 150 ms, not 250, unless you raise `max_input_age_ms`. In simulation they were good in 99.6% of cycles on congested links (99.9% before), and in 78% on saturated ones (99%). A dose with such an interlock waits for a good one |
| Modbus | One more request for each command while an output runs, and up to one for each run of outputs between two running motors. Those are no longer written again, so a device that has a heartbeat may get no other write, and a refusal to write one shows only at its stop. A reading is bad after 400 ms, not 500. A watchdog must be longer than two cycles and two timeouts. Short doses on a slow device are often `cut`. When a lost device returns, its gateway's outputs may hold for one more cycle |
| Modbus stops | One read after each stop of a motor or dose, and each opening of a dose. A device that can barely keep its sensors good has them `bad` a little more often during doses, and gives up more short doses unopened when many come at once: 33 of 936 against 18, with 13 at once and 40 ms for a request. On a device that takes 120 to 180 ms for a request, stops come 0.2 to 0.4 s later. A motor with `safe = "hold"` is now read at each command too, and trips if its device stops it |
| Modbus outputs that read back elsewhere | One more read for every ten commands, if those leave a block of outputs unread. On a device that takes 50 ms for a request, a sensor was then `bad` in 6 of 800 reads, and before in none. A device is faulty while a valve stands over 5% from where it is put. A dose that does not read back [near its value](../../docs/modbus.md) is given, and is `cut`. So is one whose output reads back a valve's position, if that takes over about 150 ms to get there |
| A Modbus device that loses requests | If it takes many to poll, it can show `misses_commands` for a moment: in 8% of looks with 16 blocks of addresses and 6% loss, and 4% with 40 and 1%. [No command has then reached it for a second](../bugs/a-stop-waits-behind-a-failing-write.md#not-a-bug-a-lossy-device-with-many-blocks-shows-misses_commands). With the first of those, that lasted for `hold_ms` in two runs of five, so the gateway [stopped the motors](../../docs/modbus.md) |
| Many motors on one Modbus device | Idle outputs between running motors are written in turn, so a device that begins to refuse one is found out later. A command that outlasts a cycle can take twice as long |
| Modbus, while no commands come | Each cycle makes a command's reads, and writes an idle output if the device has no heartbeat. So a watchdog that writes feed can come to the rescue later: when a device refused the end of a dose, one of 2.5 s shut the valve after 5.5 s |
| A device that is lost just after its output was read back | When it returns, its gateway's outputs are held once for a round trip. Control hears of a second loss up to a round trip and a cycle later |
| A stopped motor, after the safe state or its device's watchdog | An order to run that was given before control heard of that is taken back, and must be given again. That holds for a motor that was at rest too, and when a gateway restarts beside a device whose outputs are all safe |
| Interlocks | A dose runs on for 2 s after its interlock's sensor fails |
| Restarted gateways | If their last holder is alive and another copy is elected, output can wait up to 0.5 s for [their states](../bugs/a-lone-gateway-loses-the-state.md), or 0.15 s on a quiet network. That holds too if it is cut off from them, and has to be asked |
| Alarms | About 280 a second change state at one gateway. Those that interlocks watch do not wait. An acknowledgement just before a power cut at its gateway may be taken back. Until its first command, a restarted gateway's scans carry a byte or two for each alarm that stands, or five if its shelf has a length of its own, and can reach 144 KiB |
| `baton rotate` | It restarts the adapters and ends open streams, and takes about 3 s longer for each copy with adapters |
| `baton rotate`, with TLS | Without `--line`, it replaces the authority. `authority.key` and each `tls.pem` gain up to four certificates. Other clients need the new `authority.pem` within four rotations, and an earlier release's lasts through one, unless that is `--after-theft` |
| `baton rotate --after-theft` | It is new, and every client needs a new token after it |
| systemd | A site that overrides `sandbox.conf` by that name must check its override. A unit of its own that hides `/proc/sys` needs `Environment=BATON_HOST_BOOT=%b`, or every start of a gateway counts as a reboot. One with `PrivateTmp` needs our units' three `RuntimeDirectory` lines, or a fence's second copy and a copy's receipt are lost at each stop |

Each bug's [journal entry](../bugs/README.md) gives its own cost in full.
