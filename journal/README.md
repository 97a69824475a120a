# Journal

`decisions/` has one entry for each key decision: the problem, the options with their numbers, the choice and the wrong guesses.
`bugs/` has a short one for each bug, and an index of its own: [Bugs, by part and symptom](bugs/README.md).

## Read these ten first

1. [Timing a lease under drift and pauses](decisions/lease-timing.md): why a paused holder cannot move a valve.
2. [The gateways clock the cycle](decisions/gateways-clock-the-cycle.md): what happens every 100 ms.
3. [Revoking a lease instead of outliving it](decisions/takeover-by-fence.md): why a takeover need not wait for the lease.
4. [Gateways in pairs](decisions/gateways-in-pairs.md): how a line outlives a gateway, with no election.
5. [A token is a change of voters](decisions/tokens-as-leases.md): how a line is driven without a majority.
6. [Every gateway takes a floor](decisions/floors.md): how a gateway starts when its disk may be old.
7. [State travels with the command](decisions/state-travels-with-the-command.md): why a takeover does not disturb a loop.
8. [The ordered log](decisions/the-ordered-log.md): how a write is saved, and why not by Raft.
9. [Applying a revision](decisions/applying-a-revision.md): how a line changes while it runs.
10. [Commands that computed nothing](decisions/commands-that-computed-nothing.md): how five checks agreed on a wrong figure, and what the gap now counts.

Below, each decision is marked *current* if its choice still holds, or *replaced*, wholly or in part. Even a current entry has the figures and names of its day.

## Who may drive

- [Timing a lease under drift and pauses](decisions/lease-timing.md): the gateway times each lease from its own stamp, less a margin for drift, and only a command that arrived renews it. *Current.*
- [The gateways clock the cycle](decisions/gateways-clock-the-cycle.md): a gateway's scan sets off each cycle, and its repeats are both the retry and the sign of a failure. *Current.*
- [Revoking a lease instead of outliving it](decisions/takeover-by-fence.md): a successor has the gateways close the old window, and does not wait for the lease to end. *Partly replaced by [the table of links](decisions/one-table-of-links.md): how a failure is noticed.*
- [When a holder loses some of its gateways](decisions/when-a-holder-loses-some-gateways.md): the canvass begins half way through the wait, and a voter's promise counts from the gateway's stamp. *Partly replaced by [the table of links](decisions/one-table-of-links.md): how complaints are counted.*
- [Votes ahead of the fence](decisions/votes-ahead-of-the-fence.md): voters sign at once and the claimant keeps their older promises, so a takeover has three round trips. *Current.*
- [The gap, measured](decisions/the-gap-measured.md): the fence is the default, since it beat a long lease, a short one and etcd on the same traffic. *Partly replaced by [the gap, counted again](decisions/commands-that-computed-nothing.md): its gaps, which are too short.*
- [A token is a change of voters](decisions/tokens-as-leases.md): under a token the gateways are the voters, and sign the same short leases. *Current.*
- [A gateway with an old disk](decisions/a-gateway-with-an-old-disk.md): a starting gateway obeyed nobody until its siblings or every copy had told it of any token. *Replaced by [floors](decisions/floors.md).*
- [Weighing failure detection](decisions/weighing-failure-detection.md): of forty rules that were removed in turn, all but three were kept. *Partly replaced by [the table of links](decisions/one-table-of-links.md): the detector that it weighed.*
- [One table of links](decisions/one-table-of-links.md): one table holds what is known of each peer, the holder's lateness is summed over its gateways, and a claimant's time follows its round trip to its voters. *Partly replaced by [a takeover before the scan](decisions/a-takeover-before-the-scan.md): how a gateway learns its timeout.*
- [The gaps that were left](decisions/the-gaps-that-were-left.md): four changes that take 25 to 35 ms off the median gap on lossy networks and in pairs are kept in the history, and not shipped. *Current.*
- [A takeover before the scan](decisions/a-takeover-before-the-scan.md): one gateway asks after the holder between scans, and loss is repaired within milliseconds without making the line more patient. *Partly replaced by [one watch](decisions/one-watch.md): the timeouts.*
- [One watch, and a line at rest](decisions/one-watch.md): one rule notices a dead holder on any network and any host, and a line on which all is well sends half as many periodic messages. *Current.*
- [A second path for a late scan](decisions/a-second-path.md): real lines fill the congested network's queue themselves. A detour by a standby took lost cycles from 9% to 5%, but three stories fail. A standby that skips its probes broke G4. *Built and not kept.*
- [A wait for a core is neither a death nor a loss](decisions/a-wait-for-a-core.md): pairs took a late holder for a lossy network, a dead gateway cost more than a live one, and each gap has its floor. *Current.*
- [A short lease beside the holder](decisions/a-short-lease-beside-the-holder.md): the holder quotes earlier stamps for the gateways on its own machine, so that machine's loss costs the others under 400 ms. *Deleted: [it left a write no time](bugs/a-gateway-beside-the-holder-drives-nothing.md).*
- [Every gateway takes a floor](decisions/floors.md): a gateway starts on any disk once it reaches a majority, and tokens stay in an era that a majority has won. *Partly replaced by [a gateway obeys a token only with an epoch of its own](decisions/a-token-needs-an-own-epoch.md).*
- [Floors, reviewed](decisions/floors-reviewed.md): floors stay; of five faults, three are mended, one in part, and one is a stated cost. *Current.*
- [Evidence for an exact state](decisions/evidence-for-an-exact-state.md): only a node that ran throughout can rule out a token, and no disk can. It replaces rule 10 of floors. *Current.*
- [What unaided starts cost](decisions/what-unaided-starts-cost.md): two limits on epochs stay, with the proof that they must, and a gateway that has rebooted takes nobody's word that it was quick. *Current.*
- [A holder succeeds itself](decisions/a-holder-succeeds-itself.md): to meet a floor it gets its votes first, fences the farthest gateway first, and waits for no write of its own. *Current.*
- [Admitting a gateway](decisions/admitting-a-gateway.md): a gateway that had forgotten waited for all who might remember a token, or for the arbiter's pass. *Replaced by [floors](decisions/floors.md).*
- [Old images after a blackout](decisions/old-images-after-a-blackout.md): gateways save how far each copy's log has come, so that an old image is found out. *Current.*
- [Why the lease is not kept in etcd](decisions/why-not-etcd.md): the lease protocol is our own, because a gateway cannot check etcd's lease, and its defaults break the 2 s promise. *Current.*
- [A fence and a write in flight](decisions/a-fence-and-a-write-in-flight.md): a gateway shows a new fence only once its Modbus writes have settled, and the safe state needs no permit. *Current.*
- [Gateways in pairs](decisions/gateways-in-pairs.md): the holder chooses which of two gateways writes, by short permits, so that a switch needs no election. *Current.*
- [A pair's devices](decisions/a-pairs-devices.md): each command feeds the watchdog, looks and then writes, all under its permit, to which two kernel timers hold a frozen writer. *Partly replaced by [reading first](decisions/a-new-writer-reads-first.md): its timers' times.*
- [A new writer reads first](decisions/a-new-writer-reads-first.md): a turn's first write waits for the answer to a read, so a device that serves its connections in turn may stall for any time. *Partly replaced by [a host holds no write](decisions/a-host-holds-no-write.md).*
- [One verdict for each device](decisions/one-verdict-for-each-device.md): until a new writer has written a device, the holder judges its stops by the commands that could stand there, and an idle rack is no tripped one. *Current.*
- [Draining a machine](decisions/draining-a-machine.md): a drained node gives its work away once and then goes last, until it restarts. *Current.*
- [A second reading of pairs](decisions/a-second-reading-of-pairs.md): devices count by what control needs of them, and a spare's lead that is in doubt must last before it brings a switch. *Current.*
- [The order of leases shows a switch](decisions/the-order-of-leases-shows-a-switch.md): beside an unheard partner, a state is exact only if no later lease quoted that partner, whatever the copies' clocks say. *Replaced by [leaving a silent spare out](decisions/a-silent-spare-is-left-out.md): it was taken back, since batches were held after single faults.*
- [A silent spare is left out](decisions/a-silent-spare-is-left-out.md): the holder stops quoting it, and pledges not to switch, so the order of leases alone shows that the writer's state is the last. *Current.*
- [No provisional restarts](decisions/no-provisional-restarts.md): the setting is deleted, since it could lose a saved write. *Current.*
- [One account of each device](decisions/one-account-of-each-device.md): a pair's writer, alarms and drains go by what each gateway has proven of each device. *Partly replaced by [a pair switches on proof](decisions/a-pair-switches-on-proof.md).*
- [A pair owes a removed output](decisions/a-pair-owes-a-removed-output.md): both gateways owe its safe value until the copies say that it was taken. *Current.*
- [A blank gateway needs a voucher](decisions/a-blank-gateway-needs-a-voucher.md): a wait that keeps epochs from falling. *Built and not kept, since it left a line dark.*
- [Whose answer it is, and whose turn](decisions/whose-answer-it-is.md): a gateway lists the answers that a unit owes, and serves written units first. *Current.*
- [A host holds no write](decisions/a-host-holds-no-write.md): a paired gateway asks for its next hop before each write, turns one that is still queued into a read, and never runs as process 1. *Current.*
- [A saved move is the last word](decisions/a-saved-move-is-the-last-word.md): a pair's writer reports the command that its devices have taken, and a lost device gets the last move until its deadline, or for good if that is toward safe. *Current.*
- [A signed heartbeat](decisions/a-signed-heartbeat.md): the heartbeat follows a scrambled sequence, which alone shows another gateway, and a 0 in it shows a reset. *Current.*
- [A pair switches on proof](decisions/a-pair-switches-on-proof.md): only devices that both gateways have tried count, and a dose makes the spare prove itself for longer. *Current.*
- [A revision behind a majority](decisions/a-revision-behind-a-majority.md): a holder computes under a revision only once a majority has heard of it. *Current.*
- [A gateway obeys a token only with an epoch of its own](decisions/a-token-needs-an-own-epoch.md): no token opens a range of epochs, so no empty disk lets one fall. *Current.*
- [A doubtful start is not repeated](decisions/a-doubtful-start-is-not-repeated.md): a motor that a lost writer may have started, and that reads as off, trips. *Current.*
- [A new era is saved first](decisions/a-new-era-is-saved-first.md): a gateway waits a bounded time for that sync, except in a takeover. *Current.*

## What is true

- [The order of updates](decisions/the-order-of-updates.md): there is no leader: a write takes a version above a majority's counters, and is saved once a majority has synced it. *Replaced by [the ordered log](decisions/the-ordered-log.md).*
- [The ordered log](decisions/the-ordered-log.md): one log for each line, by Viewstamped Replication on disks that may be old, replaced that order. *Current.*
- [Conditions, keys and deadlines](decisions/conditions-keys-and-deadlines.md): the log judges all three, and a client gives its deadline on the clock of the copy that it asks. *Current.*
- [The ordered log's progress](decisions/the-ordered-logs-progress.md): go on with it. Simulated, it saves sooner than leaderless writes did, and a leader's death pauses writes for 43 ms on a healthy network. *Current.*
- [Switching to the ordered log](decisions/switching-to-the-ordered-log.md): switch in one step, behind the interface of `points`. *Current.*
- [Survivors on the log](decisions/survivors-on-the-log.md): their writes are ordered by the token's number, which the line itself keeps rising. *Current.*
- [A survivor that restarts](decisions/a-survivor-that-restarts.md): a read waited for the copy's own disk, and a survivor with a lost disk withheld older values. *Replaced by [giving only saved values](decisions/only-saved-values.md).*
- [A value is what is saved](decisions/only-saved-values.md): a copy gives as a `value` only what a majority has saved, and all else as `unsaved` or `last_known`. *Current.*
- [A write that failed](decisions/a-write-that-failed.md): its writer withdraws it, or a restart drops it, unless somebody may rely on it. *Replaced by [the ordered log](decisions/the-ordered-log.md).*
- [Large messages](decisions/large-messages.md): a large batch goes once, in acknowledged pieces, and is then named by its version. *Partly replaced by [loss judged by order](decisions/a-queue-keeps-the-order.md): its timer, and its fixed window.*
- [A machine may stay dead](decisions/a-machine-may-stay-dead.md): the lease's ceiling is an entry of the log, in place of each copy's file, and no restart waits for a copy that has been silent for 30 s. *Current.*
- [Migrating old plants](decisions/migrating-old-plants.md): one offline step merges every copy's old file into the log's first state, and keeps no record of its progress. *Current.*
- [What a save costs](decisions/what-a-save-costs.md): ration the note of the synced length, keep the receipt at every save, and do not preallocate. *Current.*
- [Storing points](decisions/storing-points.md): a checksummed log of our own, with a seal after each sync, and not redb. *Partly replaced by [the ordered log](decisions/the-ordered-log.md): what the file holds.*
- [Catching up](decisions/catching-up.md): fetch the bulk first, and then a majority's snapshots in one round that any restart ends. *Replaced by [the ordered log](decisions/the-ordered-log.md).*
- [A vote before the sensors](decisions/a-vote-before-the-sensors.md): a restarting copy votes once it has the written points, and waits for sensors only before it serves. *Current.*
- [One record for each action](decisions/one-record-for-each-action.md): each action's id is an instance of Paxos, because "look, then save" doses twice. *Partly replaced by [the ordered log](decisions/the-ordered-log.md): how the record is agreed.*
- [How an action ended](decisions/how-an-action-ended.md): the gateway logs and reports how each dose ended, and keeps verdicts by id and stamp. *Current.*
- [Whose logic is the line's](decisions/whose-logic-is-the-lines.md): the gateways'. A fingerprint covers all that can reach an output, and a copy that differs cannot drive. *Partly replaced by [revisions](decisions/applying-a-revision.md): stopping the line for an edit.*
- [Sharing a congested network](decisions/sharing-a-congested-network.md): only lost pages were sent again, and under heavy loss a copy asked for a trickle. *Replaced by [the carousel](decisions/a-carousel-for-displays.md).*
- [Behind a deep queue](decisions/behind-a-deep-queue.md): heartbeats time the round trip, and the point plane makes room when a queue stands. *Partly replaced by [the carousel](decisions/a-carousel-for-displays.md), for how sensors are fetched, and by [pacing the log](decisions/pacing-the-log.md), for retries.*
- [The end of congestion](decisions/the-end-of-congestion.md): copies caught up at a limited pace after congestion, and the drill's relay was given priority. *Partly replaced by [the carousel](decisions/a-carousel-for-displays.md): that pace.*
- [Asking for pages](decisions/asking-for-pages.md): a copy swept all its blocks in turn, and each page named the question that it answered. *Replaced by [the carousel](decisions/a-carousel-for-displays.md).*
- [A carousel for displays](decisions/a-carousel-for-displays.md): displayed values go round within a fixed budget of bytes, which each copy pays for with receipts. *Current.*
- [The carousel reviewed](decisions/the-carousel-reviewed.md): it stays, less one rule. Silence is counted in unanswered receipts, and three old tests keep their limits only at ten times the rate. *Current.*
- [When everybody returns at once](decisions/when-everybody-returns-at-once.md): compress large answers, sign with P-256, and mark the lease plane's datagrams for priority. *Current.*
- [A replica in parts](decisions/a-replica-in-parts.md): `Replica` only routes between parts that own their data, at the price of a quarter more lines. *Partly replaced by [the ordered log](decisions/the-ordered-log.md): most of its parts.*
- [What a write costs](decisions/what-a-write-costs.md): a write wakes just a majority, other news goes to a quiet port, and an overload is refused unparsed. *Partly replaced by [the ordered log](decisions/the-ordered-log.md): the messages of a write.*
- [Who wakes for a write](decisions/who-wakes-for-a-write.md): a bare quorum, on a busy host too; the other copies sync once a cycle. *Current.*
- [What the log costs](decisions/what-the-log-costs.md): entries are freed once every copy has them, a sync skips the inode, and a flood of batches is refused by how many are under way. *Current.*
- [One line's peak](decisions/one-lines-peak.md): a batch of up to 150 points goes in its entry, one answer may stand for several questions, and small writes go round the router. *Current.*
- [Writes keep a beat](decisions/writes-keep-a-beat.md): on busy hosts, plain writes share one round in each cycle. *Current.*
- [Only streams of writes wait](decisions/only-streams-wait.md): who is spared the beat, what a burst costs, and the floors of the write path. *Current.*
- [The slowest writes](decisions/the-slowest-writes.md): a gateway overwrites its fence in place, since replacing the file held up every write's sync. *Current.*
- [Failures in a burst, and the peak that fell](decisions/failures-in-a-burst.md): drive threads go first for a core, and a busy copy asks all its peers to store a write. *Partly replaced by [the ordered log](decisions/the-ordered-log.md): whom a busy copy asks.*
- [A survivor's writes are entries in waiting](decisions/a-survivors-writes-are-entries.md): they keep their order, keys and records, and all are saved. *Current.*
- [History that lasts](decisions/history-that-lasts.md): a new history fetches the past before it counts, and records by most clocks. *Current.*
- [Records are made once, and fetched](decisions/records-are-made-once-and-fetched.md): a record is rendered as its entry is applied. *Current.*
- [History is mended point by point](decisions/history-is-mended-by-point.md)
- [A client's writes keep their order](decisions/a-clients-writes-keep-their-order.md): one OPC UA connection numbers its writes, and the copy takes them in turn. *Current, but for its third and fourth rules.*
- [A write is dated once](decisions/a-write-is-dated-once.md): it takes its date first and then waits at the leader, and a repeat gives its age. *Current.*
- [Whatever goes round the log is an override](decisions/whatever-goes-round-the-log-is-an-override.md): one id and one position in place of pins, witnesses and merges. *Current.*
- [A stop has one identity](decisions/a-stop-has-one-identity.md): its key ties its override to its entry, and no count keeps it from the holder. *Current.*
- [A survivor's table](decisions/a-survivors-table.md): how the log and the points carry overrides, and what was tried first. *Current.*

## Control

- [Fifty thousand points in one page](decisions/fifty-thousand-points-in-one-page.md): the file has units and ranges, and the catalog keeps a family as one name and a count. *Current.*
- [A plant to control](decisions/a-plant-to-control.md): each gateway can simulate a cheap process with an unstable reactor, one step for each scan. *Current.*
- [Taking over a loop without a bump](decisions/taking-over-a-loop-without-a-bump.md): a successor solved for each integrator from the output that it read back. *Replaced by [the committed state](decisions/state-travels-with-the-command.md).*
- [Holding an unstable reactor](decisions/holding-an-unstable-reactor.md): an outer loop owns its inner one, and after the safe state its setpoint ramps from the measurement. *Partly replaced by [the committed state](decisions/state-travels-with-the-command.md): how a successor takes up a loop.*
- [State travels with the command](decisions/state-travels-with-the-command.md): control is a pure step, and the gateway commits its memory together with its outputs. *Current.*
- [Standbys that run every step](decisions/standbys-that-run-every-step.md): built and not kept: its gap is shorter on bad networks, but it sends more, and can strand the state. *Current.*
- [Replies and orders](decisions/replies-and-orders.md): control's write sorts just after the one that it answers, and an order over 5 s old starts nothing. *Partly replaced by [control following the log](decisions/control-follows-the-log.md): all but the deadline.*
- [Control follows the log](decisions/control-follows-the-log.md): each step takes a prefix of the log, the log refuses an order from before a halt, and a stop that cannot be saved goes straight to the holder. *Partly replaced by [pins](decisions/a-halt-pins-its-point.md): which writes lift that stop.*
- [A halt pins its point](decisions/a-halt-pins-its-point.md): a survivor's halt, or one that cannot be saved, gives way only to a write that is dated later, until the log shows its entry. *Replaced by [overrides](decisions/whatever-goes-round-the-log-is-an-override.md).*
- [A write is dated by its age](decisions/a-write-is-dated-by-its-age.md): if a write's stamp does not show that it followed a halt, the holder asks every copy how old it is, and counts back by the oldest answer. *Current.*
- [A halt keeps its key](decisions/a-halt-keeps-its-key.md): control's state and its reply keep the key of each point's last halt, so that a repeat undoes no later write. *Replaced by [spending the key](decisions/a-halt-spends-its-key.md).*
- [A halt spends its key](decisions/a-halt-spends-its-key.md): a section keeps the keys of its last 64 halts and tells the log of the unsaved ones, and the log itself refuses a repeat that would undo a later write. *Partly replaced by [overrides](decisions/whatever-goes-round-the-log-is-an-override.md).*
- [Latches and alarms are just points](decisions/latches-and-alarms-are-just-points.md): trips, acknowledgements, shelves and the alarm journal are written points. *Partly replaced by [the committed state](decisions/state-travels-with-the-command.md): where a latch lives.*
- [Batches on the log](decisions/batches-on-the-log.md): records are bounded books in the log's state, and a state that meets a line which it did not enter recalls its batch and holds. *Current.*
- [Batches, with a record in points](decisions/batches-in-points.md): a batch changes only by a line of its record, and a phase moves nothing until that is saved. *Partly replaced by [batches on the log](decisions/batches-on-the-log.md): the ring of points, and the timed recall.*
- [Structured Text](decisions/structured-text.md): a compiler and a counting machine of our own, with a program's memory in the state. *Partly replaced by [structured Text runs as it does elsewhere, or is refused](decisions/as-it-runs-elsewhere.md).*
- [Tags are the stable ids](decisions/tags-are-the-stable-ids.md): other ids are positions in one revision, joined by a table, and only nodes keep a number. *Current.*
- [Carrying state, and planning with it](decisions/carrying-state.md): a word is named by the place that asks for it, and the plan tries both revisions with control's own code. *Current; the plan is now shown by `baton apply --dry-run`.*
- [Joining revisions to the log](decisions/joining-revisions-to-the-log.md): a sketch of `baton apply`. *Replaced by [applying a revision](decisions/applying-a-revision.md).*
- [Applying a revision](decisions/applying-a-revision.md): one signed entry, pulled on the lease plane, and each gateway changes over between two scans. *Current.*
- [Changing a line's members](decisions/changing-the-members.md): newcomers join without a vote, then both sets of voters count, and no node answers for a set that it knows to be old. *Current.*
- [Tokens travel signed](decisions/tokens-travel-signed.md): the plant has a key apart from the arbiter's, and copies pass its latest list of tokens on outside the log. *Current.*
- [Rolling upgrades](decisions/rolling-upgrades.md): one number covers every format, greetings say who speaks which, and a revision raises it. *Current.*
- [What changed can be read](decisions/what-changed-can-be-read.md): a deed carries its earlier files as differences, and they show what a rollout would overwrite. *Taken out.*
- [A second reading of revisions](decisions/a-second-reading-of-revisions.md): a revision replaces every file that was on disk before it, and an unapplied edit is kept aside. *Partly replaced by [which revision a node trusts](decisions/which-revision-a-node-trusts.md): no edit wins.*
- [Which revision a node trusts](decisions/which-revision-a-node-trusts.md): the newest that the plant's key has signed, and a gateway writes by it only after asking the copies. *Current.*
- [Blocks that connect](decisions/blocks-that-connect.md): a loop without an output reads its users' points, so no wire back is ever drawn or forgotten. *Current.*
- [Blocks run in the order of their dependencies](decisions/blocks-run-in-order.md): sort them and cut each circle once, so that a start waits only for links that lag. *Current.*
- [Every output has an owner](decisions/every-output-has-an-owner.md): one sweep puts to rest what no logic claims, and a phase has one account of time. *Partly replaced by [equipment has declared owners](decisions/equipment-has-declared-owners.md).*
- [Rest travels down a chain](decisions/rest-travels-down-a-chain.md): each link passes rest on, but a program is no link. *Partly replaced by [equipment has declared owners](decisions/equipment-has-declared-owners.md).*
- [A phase's checkpoint](decisions/a-phases-checkpoint.md): its memory is saved every second, in the place of interim reports. *Partly replaced by [a dose is an interval](decisions/a-dose-is-an-interval.md).*
- [Alarms keep their own time](decisions/alarms-keep-their-own-time.md). *Current.*
- [Why a loop does not listen](decisions/why-a-loop-does-not-listen.md). *Current.*
- [A loop says that it has left](decisions/a-loop-says-that-it-has-left.md)
- [A change of an alarm is numbered when it is saved](decisions/an-alarm-is-numbered-when-it-is-saved.md). *Replaced by [records are made where things happen](decisions/records-are-made-where-things-happen.md).*
- [Equipment has declared owners](decisions/equipment-has-declared-owners.md): an owned actuator is safe unless an owner is at work. *Current.*
- [A dose is an interval](decisions/a-dose-is-an-interval.md): its clock counts what devices have confirmed, and doubt holds the batch. *Current.*
- [The file defines a stop](decisions/the-file-defines-a-stop.md): a written point that an interlock reads is one. *Current.*
- [A batch keeps its recipe](decisions/a-batch-keeps-its-recipe.md): the record has a copy of the recipe, and steps' states go by position in that. *Current.*
- [Correcting a held batch](decisions/correcting-a-held-batch.md): a correction is a bookmark that names its hold, and only an order that lapses starts anything. *Current.*
- [A request ends with its step](decisions/a-request-ends-with-its-step.md): only the record's loans restore anything, a skip leaves rest in them, and a phase by hand only borrows. *Current.*
- [A batch keeps its footing](decisions/a-batch-keeps-its-footing.md): no revision changes more of its phases than their statements, and control compares one digest. *Current.*
- [A batch leaves the log when it is archived](decisions/a-batch-leaves-the-log-when-archived.md): each copy saves a mark, and nothing is dropped to make room. *Current.*
- [Ended batches are kept](decisions/ended-batches-are-kept.md): each copy writes a file for each, and fetches those that it lacks. *Current.*
- [Lots and formulas](decisions/lots-and-formulas.md): a lot rides in its start's entry, and a recipe's formulas are one bookmark. Control reads neither. *Current.*
- [A start uses up its amounts](decisions/a-start-uses-up-its-amounts.md): a batch gets its amounts once, by any route. *Current.*
- [Structured Text runs as it does elsewhere, or is refused](decisions/as-it-runs-elsewhere.md): where other systems disagree, Baton does not guess. *Current.*
- [Retained variables](decisions/retained-variables.md): they are saved as a phase's checkpoint is. *Current.*
- [Only work moves equipment](decisions/only-work-moves-equipment.md): `check` refuses logic for `Held` and `Restarting`, and a hold's phase only borrows. *Current.*
- [An interlock can wait](decisions/an-interlock-can-wait.md): its delay always runs, and it blocks a start from its first moment. *Current.*
- [A library of phases](decisions/a-library-of-phases.md): a file that a plant copies, and `bind` in place of a program for each feed. *Current.*
- [A recipe spans units](decisions/a-recipe-spans-units.md): each batch has its own copy of the phases that it can run, and takes units by the banker's rule. *Current.*
- [A dose is counted again as it was fed](decisions/a-dose-is-counted-again-as-it-was-fed.md): each feed has its own share of an answer, and a count that a shut feed stops goes by the readings of its last feeding. *Current.*
- [Plain rules for foreign code](decisions/plain-rules-for-foreign-code.md): when a whole number is cut, when it faults, and a file that names its system. *Current.*

## Running it

- [Transport](decisions/transport.md): both planes use sealed UDP, with sessions agreed at start, so that replay protection needs no disk or clock. *Current.*
- [Spares for every large message](decisions/spares-for-every-large-message.md): the session adds a Reed-Solomon code while datagrams are lost, and `check` refuses what one command cannot carry. *Current.*
- [A queue keeps the order](decisions/a-queue-keeps-the-order.md): a piece is sent again only once something later has come without it, and silence draws a small poll. *Current.*
- [Pacing the log](decisions/pacing-the-log.md): a window of bytes for each peer, a few turns in each round trip, and no repeat into silence. *Partly replaced by [one pacer](decisions/one-pacer.md): its windows, and its guess at a narrow link.*
- [One pacer](decisions/one-pacer.md): heartbeats measure whether the network is narrow, nothing is repeated in haste on one that is, and a copy's bulk traffic has one window. *Current.*
- [Two networks](decisions/two-networks.md): every datagram goes on both and the first counts, so nothing has to notice a failure. *Current, but for displays.*
- [Few datagrams](decisions/few-datagrams.md): one probe tries an idle port, displays use the networks in turn, and gateways take turns to save positions. *Current.*
- [Threads](decisions/threads.md): one drive thread owns the lease and never blocks, and all that can be slow runs on others. *Current.*
- [A status that is true](decisions/a-status-that-is-true.md): health follows the outputs that gateways accept, files are compared by a second digest, and reads share control's clamp. *Current.*
- [A new plant starts from a backup](decisions/a-new-plant-starts-from-a-backup.md): `init` writes it to the disks as saved values, lock-outs included, so that nothing is driven without it. *Partly replaced by [changing the members](decisions/changing-the-members.md): its use for changing a line's nodes.*
- [An hour under load](decisions/an-hour-under-load.md): each gateway waits a random time before it compresses a log, since all doing so together made cycles late. *Current.*
- [Running a plant from one command](decisions/running-a-plant-from-one-command.md): children die with their parent, a client asks who is alive before it writes, and new disks' marks travel apart from a host's share. *Current.*
- [All mistakes at once](decisions/all-mistakes-at-once.md): the faulty entry is set aside, and the unchanged checks run again. *Current.*
- [I/O lists edit the line's file](decisions/io-lists.md): nodes never see CSV and keep no descriptions, and a number that reads two ways is refused. *Current.*
- [A plant is one job](decisions/a-plant-is-one-job.md): a template is filled in before `init`, `up` follows `processes.json`, and a plant's backup is a folder. *Current.*
- [Guarding the doors](decisions/guarding-the-doors.md): keys change in numbered editions without a restart, floods are filtered, and strangers have seats of their own. *Current.*
- [A share for each token](decisions/a-share-for-each-token.md): each token has an account of time, memory and watches, which is charged before the work begins. *Current.*
- [Signing in without a token in the address](decisions/signing-in.md): the link carries a one-time code that only one copy can open, and the plant's authority can vouch for nobody else. *Current.*
- [Numbers that only rise](decisions/numbers-that-only-rise.md): a node limits how fast epochs and versions may rise, since no fixed limit can save it. *Current.*
- [A whole line over Modbus](decisions/a-whole-line-over-modbus.md): the benchmark puts every sensor on a device, whose process steps when it is polled. *Replaced by [racks as processes](decisions/racks-as-processes.md).*
- [Racks as processes](decisions/racks-as-processes.md): simulated racks log each write, gaps go by those logs, and a poll's reads leave together. *Current.*
- [What a gateway's cycle costs](decisions/what-a-gateways-cycle-costs.md): answers go on as bytes, a link wakes only for a request or its answer, and a punctual writer is given up sooner. *Current.*
- [A full machine](decisions/a-full-machine.md): urgent threads finish their work, what gateways say meanwhile, and why a holder that is lost with a paired gateway costs a lease. *Current.*
- [One connection for each address](decisions/one-connection-for-each-address.md): units take turns on it, and a write is checked at the last moment before each sending. *Current.*
- [What a read-back may be believed](decisions/what-a-read-back-may-be-believed.md): a fault code is no position, and an output that did not show its last write is not believed. *Current.*
- [Doors of their own](decisions/doors-of-their-own.md): OPC UA and Sparkplug are programs of their own, and we speak OPC UA's secure channel ourselves. *Current.*
- [Doors for SCADA and historians](decisions/doors-for-scada.md): the adapters ran as threads of the copy, and only the holder's publishes Sparkplug. *Partly replaced by [programs of their own](decisions/doors-of-their-own.md): running inside the copy.*
- [One strict reading of what people type](decisions/one-strict-reading.md): pairs, choices, repeated keys and encodings are each judged in one place, and what is ambiguous is refused. *Current.*
- [What a watchdog should watch](decisions/what-a-watchdog-should-watch.md): a node is fed while its threads run, and never restarted for what a restart cannot mend. *Current.*
- [Modbus RTU under the same link](decisions/modbus-rtu.md): only the wire differs, and a unit that has missed an answer rests for a timeout. *Current.*
- [A quicker first build](decisions/a-quicker-first-build.md): `release` does without link-time optimisation, and the package has the profile `dist`. *Partly replaced by [what an idle line costs](decisions/what-an-idle-line-costs.md): doing without link-time optimisation.*
- [What sixty lines cost](decisions/what-sixty-lines-cost.md): calls between crates skip the table, blocks are smaller, and the relay has a worker for every two cores. *Current.*
- [What an idle line costs](decisions/what-an-idle-line-costs.md): `release` has thin link-time optimisation, the package is trained on running plants, and a device's sensors are kept as runs. Pings and signatures stay. *Partly replaced by [what a node keeps](decisions/what-a-node-keeps.md): pings at ports that are in use.*
- [What a node keeps](decisions/what-a-node-keeps.md): a gateway keeps only its part of the line, a copy's tables are narrower, and ordinary traffic stands in for pings. *Current.*
- [A change counts only on the nodes' own word](decisions/a-change-counts-on-the-nodes-word.md): no folder, sleep or silence is taken for proof. *Current.*
- [A list of tokens names the lists that it was made from](decisions/a-token-list-names-its-ancestors.md): so an old directory cannot undo a revocation. *Current.*
- [The running line is the truth](decisions/the-line-is-the-truth.md): a command asks it before changing keys, tokens or nodes. *Current.*
- [No limit keeps a stop out](decisions/no-limit-keeps-a-stop-out.md): a stop is exempt from its token's limits, and a panic fails only its request. *Current.*
- [What a revision keeps](decisions/what-a-revision-keeps.md): the plan runs on the holder's state, and what cannot be carried is refused. *Current.*
- [What the fixes of 0.3.0 cost](decisions/what-the-fixes-of-0-3-cost.md). *Current.*
- [A gateway keeps silent until it is confirmed](decisions/a-gateway-keeps-silent.md). *Partly replaced by [a signed heartbeat](decisions/a-signed-heartbeat.md).*
- [A generation is noted in the shares](decisions/a-generation-is-noted-in-the-shares.md)
- [A pair's safe state](decisions/a-pairs-safe-state.md)
- [A replaced writer closes its dose](decisions/a-replaced-writer-closes-its-dose.md)
- [A second look at four weakened promises of writes](decisions/a-second-look-at-weakened-writes.md)
- [A value keeps its meaning](decisions/a-value-keeps-its-meaning.md)
- [A write has witnesses](decisions/a-write-has-witnesses.md): a write that could lift a stop first asks where control stands. *Replaced by [overrides](decisions/whatever-goes-round-the-log-is-an-override.md).*
- [Doubt what is not proven](decisions/doubt-what-is-not-proven.md)
- [One stop, for a release that speaks one protocol](decisions/one-stop-for-one-protocol.md): a line stops once for 0.4.0, which imitates no earlier release. *Current.*
- [A second stop, for release 0.5.0](decisions/a-second-stop-for-0-5.md): why it runs beside no earlier release either, and how 0.4.0's logs are converted. *Current.*

## What operators see

- [The guides are a manual](decisions/the-guides-are-a-manual.md): each fact is said once, the usual case first, and mechanisms stay in the code and the journal. *Current.*
- [A console with no server of its own](decisions/a-console-with-no-server.md): the browser calls the copies itself, and a watch sends the present and queues nothing. *Current.*
- [One desk for many lines](decisions/one-desk-for-many-lines.md): a line's overview has its batches, and neither a page nor a command waits for a silent line. *Taken out.*
- [What the console may claim](decisions/what-the-console-may-claim.md): it parses text itself, follows each write until its fate is known, and moves no control into the place of another. *Current.*
- [Alarms that nobody configures](decisions/alarms-that-nobody-configures.md): each copy works them out, and the log remembers when each was raised and who acknowledged it. *Current.*
- [Shelving system alarms](decisions/shelving-system-alarms.md): a shelf is a line of the ledger, for listed kinds only, and adapters get counts. *Current.*
- [Records from the log](decisions/records-from-the-log.md): a write's entry carries its author, small ledgers hold the latest, and each copy archives them. *Partly replaced by [records are made where things happen](decisions/records-are-made-where-things-happen.md).*
- [History](decisions/history.md): one process beside each copy takes a feed of changes each second, and fetches what it missed from the others. *Current.*
- [Asking gateways for actuators](decisions/asking-gateways-for-actuators.md): a copy asks where they stand only while a client reads them. *Current.*
- [Graphics are rebuilt](decisions/graphics-are-rebuilt.md): a browser gets a tree made from our own lists, and never the file. *Current.*
- [Forces as orders](decisions/forces-as-orders.md): the log keeps one table, and control keeps each force and its end in the state. *Current.*
- [One way to show a value](decisions/one-way-to-show-a-value.md): one piece of code gives every view its digits, quality and marks. *Current.*
- [Records are made where things happen](decisions/records-are-made-where-things-happen.md): what has no entry in the log is recorded by the copy that sees it, and the alarm journal is a view of those records. *Current.*
- [No record is lost in silence](decisions/no-record-is-lost-in-silence.md): a reserve for a full disk, and a `gap` whenever no copy is sure. *Current.*

## Checking it

- [What records can prove](decisions/what-records-can-prove.md): the audit reads only records, and calls a promise broken only by proof, and held only if it was exercised. *Current.*
- [Commands that computed nothing](decisions/commands-that-computed-nothing.md): a command that only holds the outputs is logged as a `hold`, and ends no gap. *Current.*
- [Performance, when holds still counted](decisions/performance-when-holds-counted.md): every early run on one machine, by commit, with gaps that are too short. *Replaced by [the gap, counted again](decisions/commands-that-computed-nothing.md).*
- [Performance before 0.2.0](decisions/performance-before-0-2.md): the guide's old tables, of five versions side by side. *Replaced by [measuring 0.2.0](decisions/measuring-0-2.md).*
- [Measuring 0.2.0](decisions/measuring-0-2.md): the guide shows one comparison, whose healthy runs wait out the detector's first minute. A rare lost cycle is traced, and not mended. *Partly replaced by [measuring quick takeovers](decisions/measuring-quick-takeovers.md): its figures.*
- [Measuring the log and pairs](decisions/measuring-the-log-and-pairs.md): the pause at a leader's death is the longest wait of a write, and pairs are shown on 18 lines beside 60, which miss their aims. *Partly replaced by [measuring quick takeovers](decisions/measuring-quick-takeovers.md) and [sixty paired lines](decisions/sixty-paired-lines.md): its figures.*
- [Measuring quick takeovers](decisions/measuring-quick-takeovers.md): publish all three turns, the starved one too, and compare cost by the quiet one. *Partly replaced by [measuring the whole plant](decisions/measuring-the-whole-plant.md): its figures.*
- [Measuring the whole plant](decisions/measuring-the-whole-plant.md): publish two turns and many single runs, each with its commit, and list the runs that gave no figure. *Current.*
- [Sixty paired lines on one computer](decisions/sixty-paired-lines.md): a machine without power is sent nothing, and boots on its own share of the cores, since the benchmark's own faults had starved the plant. *Current.*
- [Measured on several machines](decisions/measured-on-several-machines.md): every early run across hosts, up to 600 lines. *Partly replaced by [the gap, counted again](decisions/commands-that-computed-nothing.md): its gaps, which are too short.*
- [Injecting faults from outside](decisions/injecting-faults-from-outside.md): routing rules, a relay and a preloaded library make the faults, and the product has no switch for them. *Current.*
- [Measuring from outside](decisions/measuring-from-outside.md): figures come from the audited records, and all lines fail at once. *Partly replaced by [the gap, counted again](decisions/commands-that-computed-nothing.md): judging a bump without a twin.*
- [The outside check on several machines](decisions/the-outside-check-on-several-machines.md): a rough list says what was done, the hosts' own probes say when, and every exception is counted. *Current.*
- [Judging control from outside](decisions/judging-control-from-outside.md): the check drives a rig whose right outputs follow from the log alone. *Current.*
- [Judging batches and power cuts from outside](decisions/judging-batches-from-outside.md): each batch marks its valves, and a preloaded library keeps what was synced. *Current.*
- [Model checking, and a hostile reading](decisions/model-check.md): Stateright models of the safety rules run under `cargo test`, beside a reading by someone who wrote none of them. *Current.*
- [Models of reads and order](decisions/models-of-reads-and-order.md): three small models, and copies counted once whatever their names, make exhaustive again what the log's first model only sampled. *Current.*
- [Fuzzing at speed](decisions/fuzzing-at-speed.md): each case starts from a copy of a warm line's memory. *Current.*
- [Bugs found by simulation](decisions/bugs-found-by-simulation.md): the simulator can stop a thread between any two effects, and the audit is its judge. *Current.*
- [A hundred thousand seeds](decisions/a-hundred-thousand-seeds.md): search again after every batch of fixes, and stop quoting a silent gateway sooner, to give the slowest takeover slack. *Current.*
- [One simulator](decisions/one-simulator.md): every story runs both planes, and the two harnesses that each faked one are gone. *Current.*
- [What the drills found](decisions/what-the-drills-found.md): the point plane must yield to the leases, and a drill must not stall its own network. *Current.*
- [Late reviews](decisions/late-reviews.md): late protocol changes, and tests changed after failing, get a reader who wrote none of them. *Current.*
- [Reading the product as a newcomer](decisions/reading-the-product.md): work each thing out in one place, and hold the modules in layers by a test. *Current.*
- [Folders, crates and words](decisions/the-house.md): `crates/` is what a plant runs and `checks/` what tests it, and private words gave way to plain ones, which it lists. *Current.*
- [Trying it as a newcomer](decisions/trying-it-as-a-newcomer.md): an operator's tools are a crate apart from the lab, and one page defines the words that users meet. *Current.*
- [Checks that were changed](decisions/checks-that-were-changed.md): a second reader judges each fault test that was edited after it failed. *Current.*
- [A second reading of the checks that changed](decisions/a-second-reading-of-changed-checks.md): eleven checks got back what they had lost, and those still weaker are listed. *Current.*
- [The last check of 0.2.0](decisions/the-last-check-of-0-2.md): no overlap, falling epoch, lost write or repeated dose; three promises are broken, and a very large line is sometimes late. *Current.*
- [The last check of the ordered log](decisions/the-last-check-of-the-log.md): no overlap, falling epoch, lost write or repeated dose; once, an older start undid a survivor's stop, which is fixed since. *Current.*
- [A second reading for 0.2.0](decisions/a-second-reading-for-0-2.md): each changed test and each limit has a verdict, what was lost is restored, and a sound dose may stay `unknown` on a bad network. *Current.*
- [Checking across machines](decisions/checking-across-machines.md): clocks are compared by round trips to one reference, and gateways get hosts apart from the copies. *Current.*
- [What the fixes cost](decisions/what-the-fixes-cost.md): keep each fix even where it costs speed. It lists every difference between the four releases numbered 0.1.0. *Partly replaced by [the changelog](../CHANGELOG.md): its use as a guide.*
- [A second reading of members, ceilings and pins](decisions/a-second-reading-of-members-ceilings-and-pins.md): one paused node no longer gives a false alibi, a check is strict again, and three known issues are named. *Current.*
- [Breaking the ordered log](decisions/breaking-the-ordered-log.md): stories placed by hand, not more seeds, since the random runs never reseed or merge. *Current.*
- [The edit-test loop](decisions/the-edit-test-loop.md): line tables, and not optimisation, made an edit dear, and CI waited in one queue. *Current.*
- [A second reading of the redesigns' tests](decisions/a-second-reading-of-the-redesigns.md): which were weakened, and which known issues may become limits.
- [An outside check of the redesigns](decisions/an-outside-check-of-the-redesigns.md): no regression in the promises or the earlier stories, and one old fault.
- [A second reading of overrides](decisions/a-second-reading-of-overrides.md): which tests and promises were weakened, and which known issues may become limits.
- [An independent reading of the guides](decisions/an-independent-reading-of-the-guides.md): the tour explained back, ten questions before running a line, and what the cut had lost. *Current.*
- [Promises that were weakened](decisions/promises-that-were-weakened.md): which of them are restored and by what test, which stay weaker and why, and which wait for a bug's fix. *Current.*
- [An outside check of overrides](decisions/an-outside-check-of-overrides.md): 48 finds in four parts, and the record of promises without witnesses. *Current.*
- [An outside check of the speed work](decisions/an-outside-check-of-the-speed-work.md): no new wrong answer, the tests that were replaced, and three known issues that are no limits. *Current.*
- [An outside check of the last changes before 0.4.0](decisions/an-outside-check-of-the-last-changes.md): six finds, most beside a fix, and a second reading of the tests that were replaced. *Current.*
- [The last outside check of 0.4.0](decisions/the-last-outside-check-of-0.4.0.md): six clean records, a start that a revision takes back, a pair that still loses a cycle, and two changed tests that were refused. *Current.*
- [A witness of the host](decisions/a-witness-of-the-host.md): a test excuses a lost cycle or a takeover only where an urgent thread of its own saw the host stall. *Current.*
- [What was kept of the speed work after 0.4.0](decisions/what-was-kept-of-the-speed-work.md): in four turns with 0.4.0, it lost fewer cycles and writes with a small machine. *Current.*
- [Outside tests before and after the first fixes of 0.5.0](decisions/outside-tests-before-and-after-the-fixes.md): 63 finds, of which 16 were regressions, and which replaced tests are weaker. *Current.*

## Baselines

The baseline, against which later figures are compared, is commit `c32ab63`. Three runs under the standard load, on 32 cores:

| Baseline | Gap after a failure, ms | Cores | MiB | Saved write, p99, ms |
|---|---|---|---|---|
| 1 line | 1,302 to 1,402 (three kills) | 0.12 to 0.13 | 22 to 23 | 2.5 to 2.6 |
| 60 lines | median 1,402, p99 1,505, worst 1,602 (540 failures) | 8.2 to 9.6 | 1,054 | 3.9 to 24 |

A second baseline is commit `2895020`, the first whose gaps count only computed commands and whose load has a recipe.
On 60 lines and a healthy network its gap has a median of 200 ms and a p99 of 201 to 208, at 5.6 to 7.8 cores and 1,109 to 1,118 MiB.
Gaps in entries from before it are [too short](decisions/commands-that-computed-nothing.md).
- [Where the time goes](decisions/where-the-time-goes.md): sixty paired lines take 14.7 cores, six times the limit, and cores give way first, so each node must do less. *Partly replaced by [the second table](decisions/where-the-time-goes-now.md).*
- [Where the time goes now](decisions/where-the-time-goes-now.md): sixty paired lines take 8.0 cores for 14.3, and a write 60 ms for 3.7. Two 4-core machines still have no room for the third's loss. *Its figures are replaced by [those of the release](decisions/measuring-0-4.md).*
- [Measuring 0.4](decisions/measuring-0-4.md): five benchmarks beside 0.3.0, which commit each figure is of, and the runs that failed. *Current.*
- [Leaving a silent copy](decisions/leaving-a-silent-copy.md): a client probes a late copy, and repeats its write elsewhere only if that one is silent and another is not. *Current.*
- [What a revision costs](decisions/what-a-revision-costs.md): copies prepare a revision before it is logged, and a text is parsed once. Memory misses its aim. *Current.*
