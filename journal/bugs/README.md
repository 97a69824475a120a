# Bugs, by part

One short entry for each bug: how it showed, its cause, its fix, its test and what the fix cost.
Those that are still open are under [Known issues](../../docs/known-issues.md).

Each is listed once, under the part in which a user would have met it, and then by symptom. Its cause may lie in another part.

| Part | Its code, in `crates/` |
|---|---|
| [Leases, takeovers and starts](#leases-takeovers-and-starts) | `lease`, `line`, `wire` |
| [Pairs of gateways](#pairs-of-gateways) | `line/src/driver/pair`, `line/src/gateway/pair` |
| [Survivors and the arbiter](#survivors-and-the-arbiter) | `lease`, `points`, `admin` |
| [The log, writes and reads](#the-log-writes-and-reads) | `log`, `points` |
| [Modbus devices](#modbus-devices) | `devices` |
| [Doses](#doses) | `line/src/gateway` |
| [Loops, motors, alarms and forces](#loops-motors-alarms-and-forces) | `control` |
| [Programs](#programs) | `logic`, `control/src/program` |
| [Batches](#batches) | `control/src/batch` |
| [Configuration and revisions](#configuration-and-revisions) | `model`, `admin` |
| [Backups and upgrades](#backups-and-upgrades) | `baton`, `migrate` |
| [Records](#records) | `node/src/copy/records` |
| [History](#history) | `history` |
| [OPC UA and Sparkplug](#opc-ua-and-sparkplug) | `opcua`, `sparkplug` |
| [The console](#the-console) | `../console` |
| [Status and commands](#status-and-commands) | `baton`, `daemon`, `node/src/copy/report` |
| [Access and keys](#access-and-keys) | `node/src/access`, `admin` |
| [Tests, the simulator and the audit](#tests-the-simulator-and-the-audit) | `../checks` |

## Leases, takeovers and starts

### Saved data is lost

- [A node ran on a file that `baton check` refused, and the line had two holders](a-node-ran-on-a-refused-file.md)

### Machinery moves when it should not

- [Restarting a line's only gateway trips its motors, when a standby is down](a-lone-gateways-restart-trips-its-motors.md)
- [A restart puts off the safe state](a-restart-puts-off-the-safe-state.md)
- [A gateway that keeps crashing, and loses its log each time, never stops its pumps](a-crash-loop-without-a-log-feeds-the-watchdog.md)
- [An adapter's echo passes for inputs](an-echo-passes-for-inputs.md)
- [A takeover brings back a revision](a-takeover-brings-back-a-revision.md)
- [A gateway on its holder's machine drives nothing](a-gateway-beside-the-holder-drives-nothing.md)

### An epoch falls, or output is late

- [A last life's questions bar every claim](a-last-lifes-questions-bar-every-claim.md)
- [A large copy starts too late](a-large-copy-starts-too-late.md)
- [Fast clocks let a majority forget an epoch that a gateway has obeyed](fast-clocks-let-a-majority-forget-an-epoch.md)
- [Sixty lines once collapsed together on a bad network](sixty-lines-collapsed-on-a-bad-network.md)
- [A gateway that has missed a renewal is taken for lost, and the line moves](a-lost-renewal-moves-the-line.md)
- [A takeover beside a restarting standby is late on a congested network](a-restarting-standby-is-late-under-congestion.md)
- [Gateways that all restart wait needlessly for a dead copy](restarted-gateways-wait-for-a-dead-copy.md)
- [An epoch falls after a token, at a line's only gateway](an-epoch-falls-after-a-token.md)
- [A holder whose clock stood still lets a gateway's epoch fall](a-frozen-holder-vouches-for-an-old-gateway.md)
- [A gateway with an empty disk confirms a sibling's old one](a-blank-sibling-counts-as-a-witness.md)
- [A gateway stays dark beside a dead machine](half-the-gateways-stay-dark.md)
- [A line's only gateway stays dark if it restarts just as its holder dies](a-lone-gateway-stays-dark-when-its-holder-dies-too.md)
- [A line's only gateway, with an empty disk, waits if a copy has restarted meanwhile](an-emptied-gateway-waits-beside-a-restart.md)
- [An epoch falls when everybody who knew of a token has forgotten it](an-image-can-hide-a-generation.md) (its fix, and the one above, are replaced by [floors](../decisions/floors.md))
- [A token is below an epoch that a gateway which it leaves out has obeyed](a-token-is-below-a-gateway-that-it-leaves-out.md)
- [A holder gives a restarted gateway a state from before a token, or one with a stale step](a-holder-gives-back-a-state-from-before-a-token.md)
- [A gateway that dies as it asks for a new era stops the others for 1.5 s](a-new-era-stops-the-other-gateways.md)
- [A starting gateway waits out a lease, though every copy can answer it](a-gateway-waits-out-a-lease-for-nothing.md)
- [An epoch falls, with no token ever granted](an-epoch-falls-with-no-token.md)
- [Hundreds of trips in one cycle stop output](hundreds-of-trips-stop-output.md)
- [Thousands of trips at once are late, and stop output](thousands-of-trips-are-late.md)
- [A large scan is lost on a lossy network](a-large-scan-is-lost.md)
- [A flood of alarms stops output](an-alarm-flood-stops-output.md)
- [Thousands of standing alarms keep a restarted line dark](standing-alarms-keep-a-line-dark.md)
- [With a long cycle, output took over 2 s to resume](a-long-cycle-broke-the-two-seconds.md)
- [Recipes that a blackout interrupted kept the line dark](interrupted-recipes-kept-the-line-dark.md)
- [A stream of recipes holds up a gateway that has no state](recipes-hold-up-a-gateway-without-a-state.md)
- [Many writes in flight at a blackout keep the line dark](many-writes-in-a-blackout.md)
- [A standby that cannot drive is elected for ever](a-standby-that-cannot-drive-is-elected-for-ever.md)
- [A slow gateway starves the rest](a-slow-gateway-starves-the-rest.md)
- [A copy on a slow link takes the line back](a-slow-link-takes-the-line-back.md)
- [A holder that goes deaf together with a gateway is replaced late](a-deaf-holder-with-a-gateway-is-replaced-late.md)
- [A claimant that goes deaf keeps its successor waiting](a-deaf-claimant-binds-its-voters.md)
- [A stalled claimant was left the line for a queue that had gone](a-stalled-claimant-keeps-a-queues-round-trip.md)
- [A worse claimant holds up a better one](a-worse-claimant-holds-up-a-better-one.md)
- [A standby whose disk hangs stops voting](a-standby-whose-disk-hangs-stops-voting.md)
- [A recipe or a restart fills a deep queue](a-burst-fills-a-deep-queue.md)
- [Gateways that wait for a majority are driven late on a congested network](waiting-gateways-are-driven-late.md)
- [A candidate waits for a log that its voter no longer has](a-candidate-waits-for-a-log-that-is-gone.md)
- [A successor that goes deaf as it is elected is replaced late](a-deaf-successor-is-replaced-late.md)
- [A takeover is late just after the network has turned bad](a-takeover-is-late-as-the-network-turns-bad.md)
- [A spell of loss after a lease is waited out makes output late](loss-after-a-waited-lease.md)
- [A line set to `wait` fences a dead holder](a-waiting-line-fences-a-dead-holder.md)
- [A takeover is late because a candidate proves its links twice](a-candidate-proves-its-links-twice.md)
- [A standby with a half-working link makes a takeover late on a bad network](a-half-working-link-under-congestion.md)
- [A spell of loss costs a successor more than its length](a-spell-of-loss-costs-a-successor-more-than-its-length.md)
- [A starting copy's ceiling puts off one claimant after another](a-ceiling-puts-off-one-claimant-after-another.md)
- [A dead survivor is replaced late, if the majority rests on a restarted copy](a-dead-survivor-is-replaced-late.md)
- [A returning copy backs both rivals](a-returning-copy-backs-both-rivals.md)
- [A gateway's last life passes for one that hears](a-gateways-last-life-passes-for-one-that-hears.md)
- [A lagging copy gets a recipe from every peer](a-lagging-copy-gets-a-recipe-from-every-peer.md)
- [A recipe stalls on a congested network, or comes twice](a-recipe-stalls-on-a-congested-network.md)
- [Loss looks like a blocked port](a-spell-of-loss-looks-like-a-blocked-port.md)
- [Congestion sets in, and the line moves needlessly](congestion-sets-in-and-the-line-moves.md)
- [A dead copy's late message holds up a provisional majority](a-straggler-holds-up-a-provisional-majority.md)
- [Stragglers from a queue that has gone hold up a snapshot](stragglers-hold-up-a-snapshot.md)
- [An election waits for a starting copy's silence, or is held again after it](an-election-waits-for-a-silence.md)
- [A dead holder's late renewal holds up its successor](a-late-renewal-holds-up-a-successor.md)
- [A gateway's restart can delay the others](a-gateways-restart-can-delay-the-others.md)
- [Heavy programs slowed a takeover](heavy-programs-slow-a-takeover.md)
- [A deaf spare makes a takeover late](a-deaf-spare-makes-a-takeover-late.md)
- [A spare kept a holder whose clock stood still](a-spare-keeps-a-frozen-holder.md)

### An answer is wrong

- [A state that was fetched again forgot a step](a-refetched-state-forgets-a-step.md)
- [A ramp stood still at a takeover](a-ramp-stood-still-at-a-takeover.md)
- [A second lost disk hides a generation](a-second-lost-disk-hides-a-generation.md)
- [A starting copy backs a claimant late](a-starting-copy-backs-a-claimant-late.md)
- [A long recipe slowed a step with many alarms](a-long-recipe-slows-a-step-with-many-alarms.md)
- [A line's first start counted as lost memory](a-first-start-counts-as-lost-memory.md)
- [A second network's lease port is not tried](a-second-networks-lease-port-is-not-tried.md)

### Security, crashes and hangs

- [A restarted copy waits for one that is heard, but of no use](a-restarted-copy-waits-for-a-useless-one.md)
- [Recipes can delay a start](recipes-can-delay-a-start.md)
- [Parsing numbers outlasts the cycle](parsing-numbers-outlasts-the-cycle.md)
- [A rolled-back volume hides a token](a-rolled-back-volume-hides-a-token.md)
- [A token is below an era that a gateway has forgotten](a-token-can-be-below-a-forgotten-era.md)

### A test fails now and then

- [A takeover beside a restarting standby waits for disks](a-takeover-beside-a-restart-waits-for-disks.md)
- [A line never leaves a queue of its own making](a-line-never-leaves-its-own-queue.md)
- [A takeover fills the queue that it must pass](a-takeover-fills-its-own-queue.md)
- [A state is handed over one piece at a time](a-state-is-handed-over-one-piece-at-a-time.md)
- [What other draws found in takeovers](the-tails-of-a-takeover.md)

## Pairs of gateways

### Machinery moves when it should not

- [A new writer goes on from where the valves stood at its last call](a-new-writer-goes-on-from-old-outputs.md)
- [A broken rack puts off another's switch](a-broken-rack-puts-off-anothers-switch.md)
- [A cut-off writer keeps a meter](a-cut-off-writer-keeps-a-meter.md)
- [A dark pair is called healthy](a-dark-pair-is-called-healthy.md)
- [A drain opens a valve that was shut](a-drain-opens-a-valve-that-was-shut.md)
- [A drain stops a running rack](a-drain-stops-a-running-rack.md)
- [A drain trusts a spare that cannot write](a-drain-trusts-a-spare-that-cannot-write.md)
- [A flapping writer keeps the only connection](a-flapping-writer-keeps-the-only-connection.md)
- [A hung disk keeps the spare out](a-hung-disk-keeps-the-spare-out.md)
- [A spare outvotes a dark section](a-spare-outvotes-a-dark-section.md)
- [A switch drops a saved move](a-switch-drops-a-saved-move.md)
- [One mute rack darkens the whole pair](one-mute-rack-darkens-the-whole-pair.md)
- [A pair's restart starts a reset pump again](a-pairs-restart-starts-a-reset-pump-again.md)
- [A spare's old report costs a switch its state](a-spares-old-report-costs-a-switch-its-state.md)
- [Adding a rack to a pair cut a dose on its neighbour](adding-a-rack-cuts-its-neighbours-dose.md)
- [A slow rack keeps a pair switching](a-slow-rack-keeps-a-pair-switching.md)
- [A sound new rack spoils a planned switch](a-sound-new-rack-spoils-a-planned-switch.md)
- [A spare remembers an old rest](a-spare-remembers-an-old-rest.md)
- [A pair's switch ends a force](a-pairs-switch-ends-a-force.md)
- [A switch trips an idle pump on a sound rack](a-switch-trips-an-idle-pump-on-a-sound-rack.md)
- [One rack's reset trips another's idle pump](one-racks-reset-trips-anothers-idle-pump.md)
- [A planned switch latches a barely open loop](a-planned-switch-latches-a-barely-open-loop.md)
- [A paused port reopens a shut valve](a-paused-port-reopens-a-shut-valve.md)
- [A switch in doubt moves a dosing valve](a-switch-in-doubt-moves-a-dosing-valve.md)
- [A failover in a dose trips an idle pump](a-failover-in-a-dose-trips-an-idle-pump.md)
- [A planned switch trips a restarted pump](a-planned-switch-trips-a-restarted-pump.md)

### An epoch falls, or output is late

- [A switch just after a takeover forgets the state](a-switch-just-after-a-takeover-forgets-the-state.md)
- [A restart and a fast clock hide a switch](a-restart-and-a-fast-clock-hide-a-switch.md)
- [A switch hides a late stop](a-switch-hides-a-late-stop.md)
- [A pair's blank gateway took no survivor's commands](a-blank-gateway-takes-no-survivors-commands.md)
- [A new pair's first rack is never driven](a-new-pairs-first-rack-is-never-driven.md)
- [`baton switch` needed a majority that had caught up](a-switch-needs-a-majority-that-has-caught-up.md)
- [A last writer kills itself](a-last-writer-kills-itself.md)

### An answer is wrong

- [A drain overlooks a node with no host](a-drain-overlooks-a-node-with-no-host.md)
- [A frozen writer keeps the only connection](a-frozen-writer-keeps-the-only-connection.md)
- [A lone writer's network may fail](a-lone-writers-network-may-fail.md)
- [A machine that a revision named could not be drained](a-named-machine-cannot-be-drained.md)
- [A survivor's spare is called needless](a-survivors-spare-is-called-needless.md)
- [A drain panicked on a half-removed line](a-half-removed-line-crashes-drain.md)
- [A holder vouches for a pair that it has lost](a-holder-vouches-for-a-pair-that-it-has-lost.md)
- [An unconfirmed start is made twice](an-unconfirmed-start-is-made-twice.md)
- [A partner that was off is refused by the rack](a-partner-that-was-off-is-refused-by-the-rack.md)
- [A paused writer obeys an old command](a-paused-writer-obeys-an-old-command.md)
- [Two storms with two writers, and an alarm that they missed](two-storms-with-two-writers.md)
- [A handover or a switch undid a later one](an-order-undoes-a-later-one.md)
- [A pair forgets needlessly](a-pair-forgets-needlessly.md)
- [A slow rack made a new writer seem dead](a-slow-rack-makes-a-new-writer-seem-dead.md)
- [A switch undoes a move at a slow rack](a-switch-undoes-a-move-at-a-slow-rack.md)
- [A switch shows an old reading as new](a-switch-shows-an-old-reading-as-new.md)
- [Failovers shorten a timed dose](failovers-shorten-a-timed-dose.md)

### Security, crashes and hangs

- [A second reading of halts, pairs and their limits: four fixes, and two limits that were bugs](a-second-reading-of-halts-pairs-and-limits.md)
- [Two false alarms on paired lines](two-false-alarms-on-paired-lines.md)
- [A container outlives its dead gateway](a-container-outlives-its-dead-gateway.md)

## Survivors and the arbiter

### Saved data is lost

- [A survivor's superseded setting is driven again after its token has ended](a-survivors-settings-outlast-its-token.md)
- [A survivor with a lost disk drives on old settings](a-survivor-with-a-lost-disk-drives-on-old-settings.md)
- [A second survivor's write loses to the first one's](a-second-survivor-loses-to-the-first.md)
- [On a line that was once reseeded, a survivor's writes vanish](a-survivors-writes-vanish-on-a-reseeded-line.md)
- [A survivor drives on an older value than it has shown](a-survivor-loses-what-it-showed.md)
- [A write that failed at a survivor takes effect when its disk recovers](a-failed-write-lands-at-a-survivor.md)
- [A write from before a reseed replaces one that was saved after it](an-old-write-replaces-one-saved-after-a-reseed.md)
- [A write that a reseed gave up comes back](a-write-that-a-reseed-gave-up-comes-back.md)
- [A copy that missed a reseed goes on beside an empty disk](a-copy-that-missed-a-reseed-goes-on.md)
- [A reseed lost a running copy's write](a-reseed-loses-a-running-copys-write.md)
- [A restarted survivor made a keyed write twice](a-restarted-survivor-makes-a-keyed-write-twice.md)
- [A survivor drove on a replaced value](a-survivor-drives-on-a-replaced-value.md)
- [A survivor filled up with replaced values](a-survivor-fills-up-with-replaced-values.md)
- [A survivor's failed write came back](a-survivors-failed-write-comes-back.md)
- [A survivor's recipe was never saved](a-survivors-recipe-is-never-saved.md)
- [A survivor's shelf passed for saved](a-survivors-shelf-passes-for-saved.md)
- [A dead survivor's setpoints go back](a-dead-survivors-setpoints-go-back.md)
- [What control decided under a token is lost with the survivor](a-saved-start-falls-with-a-dead-survivors.md)
- [A survivor that goes back forgets its keys](a-survivor-that-goes-back-forgets-its-keys.md)
- [A survivor's write lost to one that it had seen](a-survivors-write-loses-to-one-that-it-saw.md)
- [A returning majority lifted a survivor's lock-out](a-returning-majority-lifts-a-survivors-lock-out.md)

### Machinery moves when it should not

- [A refused token ends the one that works](a-refused-token-ends-the-working-one.md)
- [A survivor's first write is answered, and ignored](a-survivors-first-write-is-ignored.md)
- [A returning majority undid a program's assignments](a-returning-majority-undoes-a-programs-assignments.md)
- [A deaf survivor keeps its write in use](a-deaf-survivor-keeps-its-write-in-use.md)
- [A survivor starts a motor after an unheard stop](a-survivor-starts-after-an-unheard-stop.md)
- [A reseed reopened a shut valve](a-reseed-reopens-a-shut-valve.md)
- [A survivor shows a beaten write](a-survivor-shows-a-beaten-write.md)
- [What a reseed kept outranked a stop that control had never had](a-reseed-outranks-an-unheard-stop.md)
- [A survivor replayed an old setting](a-survivor-replays-an-old-setting.md)
- [A returning majority cut a timer short](a-returning-majority-cuts-a-timer-short.md)
- [An override that a reseed had given up opened a shut valve](a-given-up-override-opens-a-shut-valve.md)
- [A survivor's saved stop was made twice](a-survivors-saved-stop-is-made-twice.md)

### An epoch falls, or output is late

- [A majority with a restarted copy stays dark after a token has ended](a-majority-stays-dark-after-a-token-has-ended.md)
- [A gateway with a fast clock lets a majority drive beside a survivor](a-fast-gateway-lets-two-copies-drive.md)
- [A token leaves out a gateway that nobody has isolated](a-token-leaves-out-a-gateway-unasked.md)
- [A survivor forgets a setting that it inherited](a-survivor-forgets-what-it-inherited.md)
- [A survivor's control ignores a write after a preview](a-survivor-ignores-a-write-after-a-preview.md)
- [Each new holder waits for a token afresh](each-new-holder-waits-for-a-token-afresh.md)
- [A dead survivor gets a second turn](a-dead-survivor-gets-a-second-turn.md)
- [The line changes hands again and again while a token stands](the-line-changes-hands-while-a-token-stands.md)
- [Output is late when a provisional majority is completed after a blackout](a-provisional-blackout-ends-late.md)
- [A survivor that cannot drive holds up the majority](a-survivor-that-cannot-drive-holds-up-the-majority.md)

### An answer is wrong

- [A token is signed unseen](a-token-is-signed-unseen.md)
- [A dated floor leaves no room for a token](a-dated-floor-leaves-no-token.md)
- [A reseed that worked is called refused](a-reseed-that-worked-is-called-refused.md)
- [What a restore under a token should have undone comes back](a-restore-at-a-survivor-is-undone.md)
- [A survivor whose token has ended says `serving` without a saved write](an-ex-survivor-says-serving.md)
- [A survivor with a hung disk kept every reader waiting](a-survivor-with-a-hung-disk-kept-readers-waiting.md)
- [A respelt unit dropped a survivor's write](a-respelt-unit-drops-a-survivors-write.md)
- [A survivor with a slow disk took no write](a-slow-survivor-takes-no-write.md)
- [A survivor with a bad disk dropped a stop](a-survivor-with-a-bad-disk-drops-a-stop.md)
- [A reseed dropped what its survivor drove on](a-reseed-drops-what-its-survivor-drives-on.md)
- [A survivor drives a revision that has been replaced](a-survivor-drives-a-forgotten-revision.md)
- [A survivor kept the old file's values](a-survivor-keeps-the-old-files-values.md)
- [A survivor shows half of a batch that it has missed](a-survivor-shows-half-a-batch.md)
- [A survivor's lost write was called saved](a-survivors-lost-write-is-called-saved.md)
- [A survivor's write lifts no halt](a-survivors-write-lifts-no-halt.md)
- [A survivor's write outlasts its failed sync](a-write-outlasts-its-failed-sync.md)
- [A reseed saves half of a write](a-reseed-saves-half-a-batch.md)
- [A survivor's saved write is said to have given way](a-saved-write-is-said-to-have-given-way.md)
- [A grant from the safe notes no share](a-grant-from-the-safe-notes-no-share.md)
- [A survivor blamed the age of its settings](a-survivor-blames-its-settings.md)
- [A survivor showed a value that control lacked](a-survivor-shows-a-value-that-control-lacks.md)
- [A beaten write was called saved](a-beaten-write-is-called-saved.md)
- [A survivor's order is called saved](a-survivors-order-is-called-saved.md)
- [A survivor's stop was saved without the rest of its write](a-stop-is-saved-without-its-write.md)
- [A full disk hid a revision from the arbiter](a-full-disk-hides-a-revision-from-the-arbiter.md)
- [The arbiter could not sign without a line's programs](the-arbiters-safe-lacks-the-programs.md)

### Security, crashes and hangs

- [An altered request ends all of a line's tokens](an-altered-request-ends-all-tokens.md)
- [Control passes a saved write under a token](control-passes-an-entry-under-a-token.md)
- [A token drove the gateway that it was to leave out](a-token-drives-the-gateway-it-leaves-out.md)
- [A token leaves no trace](a-token-leaves-no-trace.md)

### A test fails now and then

- [A survivor's write that gave way took an earlier survivor's with it](a-losing-merge-takes-an-earlier-one-with-it.md)

## The log, writes and reads

### Saved data is lost

- [A TLS goodbye makes an old write new](a-tls-goodbye-makes-an-old-write-new.md)
- [A gathered write outlives its client](a-gathered-write-outlives-its-client.md)
- [A candidate gives up a sound disk](a-candidate-gives-up-a-sound-disk.md)
- [The previous release's gateway ran on a disk that this one had written](an-earlier-gateway-ran-on-a-later-disk.md)
- [Four things that the switch to the log had lost about disks](what-the-log-had-lost-about-disks.md)
- [A plant that is older than identities took the disk of another such plant](an-old-plant-took-another-old-plants-disk.md)
- [A backup held half of a batch](a-backup-held-half-a-batch.md)
- [Three ways in which a value can still surprise, and why no design can close them](what-no-design-can-save.md)
- [Copies that start before the gateways overlook an old disk](copies-start-before-the-gateways-and-overlook-an-old-disk.md)
- [A write's withdrawal dies with its writer](a-withdrawal-dies-with-its-writer.md)
- [A failed write lands after a blackout](a-failed-write-lands-after-a-blackout.md)
- [A write lands late after its writer has restarted](a-write-lands-late-after-its-writer-restarts.md)
- [A failed write lands though most copies never had it](a-failed-write-lands-though-most-never-had-it.md)
- [A failed write takes effect when a cut heals](a-failed-write-lands-when-a-cut-heals.md)
- [A survivor's write replaces one that a majority saved later](a-survivors-write-replaces-a-later-saved-one.md)
- [A write that got no answer replaces a later saved one](an-unanswered-write-replaces-a-saved-one.md)
- [A write whose client hung up replaces a later saved one](an-abandoned-write-replaces-a-saved-one.md)
- [An earlier plant's disk replaced saved values](an-earlier-plants-disk-replaced-saved-values.md)
- [After a blackout, an old image hides a saved write](an-old-image-hides-a-saved-write.md)
- [A write that failed lands long after, when its copy restarts](a-failed-write-lands-after-a-restart.md)
- [Going back to an earlier release erases saved writes](going-back-a-release-erases-writes.md)
- [A large write that waited at a frozen copy overwrote a newer one](large-write-outlasts-a-freeze.md)
- [A long message never arrived among short ones](a-long-message-never-arrived.md)
- [Large batches starved catching up, and then control](large-batches-starved-catching-up.md)
- [A copy goes on saving into a deleted file](a-deleted-disk-goes-on-saving.md)
- [A bad sector is never mended](a-bad-sector-is-never-mended.md)
- [A bad sector kept a line dark](a-bad-sector-keeps-a-line-dark.md)
- [A briefly full disk is never refilled](a-briefly-full-disk-is-never-refilled.md)
- [A large line could not confirm a read](a-large-line-cannot-confirm-a-read.md)
- [A revision turned the repeat of a saved write into a refusal](a-revision-turns-a-saved-repeat-into-a-refusal.md)
- [A slower disk never got back in sync](a-slower-disk-never-gets-back-in-sync.md)
- [`baton get` showed half of a batch](get-shows-half-a-batch.md)
- [A revision rewrote what a write had given way to](a-revision-rewrites-what-a-write-gave-way-to.md)

### Machinery moves when it should not

- [A repeated start passes a later stop](a-repeated-start-passes-a-later-stop.md)
- [What a second reader found in the ordered log, and how a survivor's write got its version back](breaking-the-ordered-log.md)
- [What the tests of the old write path found in the new one](tests-of-the-old-write-path.md)
- [A waiting start outlives its deadline](a-waiting-start-outlives-its-deadline.md)
- [A saved stop is never obeyed, when its writer dies and a disk is bad](a-saved-stop-is-left-pending.md)
- [A failed start lies in wait for the majority](a-failed-start-lies-in-wait-for-the-majority.md)
- [A short outage refuses writes as overload](a-short-outage-refuses-writes-as-overload.md)
- [A copy that has just been healed takes an order's repeat for new](a-healed-copy-takes-a-repeat-for-new.md)
- [A repeat missed a stop of the same tick](a-repeat-misses-a-stop-of-the-same-tick.md)
- [A survivor ignored a repeat's age](a-survivor-ignores-a-repeats-age.md)

### An epoch falls, or output is late

- [A sound disk passes for an old one](a-sound-disk-passes-for-an-old-one.md)
- [The log stalls on a real line](the-log-stalls-on-a-real-line.md)
- [On a very large line, a restarted copy never caught up](a-very-large-line-never-caught-up.md)
- [Slow disks fail writes that take turns](slow-disks-fail-writes-that-take-turns.md)
- [A frozen leader whose view never opened keeps the rest from electing](a-frozen-leader-of-an-unopened-view.md)
- [A lost page of sensors is sent again late](a-lost-page-is-sent-again-late.md)
- [A recipe can travel twice](a-recipe-can-travel-twice.md)
- [Writes collapsed under overload](writes-collapse-under-overload.md)

### An answer is wrong

- [Units make recipes too large to travel whole](units-make-recipes-too-large-to-travel-whole.md)
- [A saved write is called refused for ever](a-saved-write-is-called-refused-for-ever.md)
- [A copy says `serving` before it shows what it has fetched](a-copy-says-serving-before-its-disk-has-caught-up.md)
- [A slow watcher or broker got old values as good and fresh](a-slow-reader-gets-old-values.md)
- [A reading that had been seconds on its way read `good`](a-delayed-reading-read-good.md)
- [A copy that woke from a stall read `good`](a-woken-copy-read-good.md)
- [An old value read `good`](an-old-value-read-good.md)
- [A gateway's old outputs read `good` when it is heard again](an-old-output-is-good-after-a-cut.md)
- [A batch fails at a line's peak, with no fault](a-batch-fails-at-a-lines-peak.md)
- [A burst of recipes failed over a long link](a-burst-of-recipes-fails-over-a-long-link.md)
- [A condition passed in another unit](a-condition-passes-in-another-unit.md)
- [A copy seemed to show a part of a write](a-copy-can-show-part-of-a-write.md)
- [A start that is not taken stands](a-start-that-is-not-taken-stands.md)
- [The later of two operators wins](the-later-of-two-operators-wins.md)
- [A recipe never tries the sound network](a-recipe-never-tries-the-sound-network.md)
- [A blind majority's write yields to a halt](a-blind-majoritys-write-yields-to-a-halt.md)
- [Foreign old disks outvoted the plant's own](a-foreign-old-disk-passes-for-ours.md)
- [A merge showed a later write first](a-merge-shows-a-later-write-first.md)
- [A paused majority's write passes for later](a-paused-majoritys-write-passes-for-later.md)
- [Four ways round a change of unit](four-ways-round-a-change-of-unit.md)
- [Stops with no key push out keys](keyless-stops-push-out-keys.md)
- [A reseed from nothing kept half of a batch](a-reseed-from-nothing-keeps-half-a-batch.md)
- [A revision turns a value to hearsay](a-revision-turns-a-value-to-hearsay.md)
- [A copy that dies takes its order's key with it](a-dead-copy-takes-its-orders-key.md)
- [A replaced writer shows a table with a hole](a-replaced-writer-shows-a-table-with-a-hole.md)
- [An empty volume was called a used disk](an-empty-volume-is-called-a-used-disk.md)
- [What an override leaves behind](what-an-override-leaves-behind.md)
- [A refusal was final without a majority](a-refusal-is-final-without-a-majority.md)

### Security, crashes and hangs

- [A hidden gateway wipes its sensors](a-hidden-gateway-wipes-its-sensors.md)
- [Half of a row of stops were refused](a-row-of-stops-is-refused.md)
- [One token's doses got another's stop refused](one-tokens-doses-get-anothers-stop-refused.md)

### A test fails now and then

- [Values go stale for a moment, ten seconds after heavy loss](values-go-stale-when-a-spell-of-loss-is-forgotten.md)

## Modbus devices

### Machinery moves when it should not

- [An old reading passes for fresh after a gateway starts](an-old-reading-passes-for-fresh.md)
- [A pump restarts when a Modbus bridge stops answering with exceptions](pump-restarts-behind-a-bridge.md)
- [A write starts again what a watchdog has just stopped](a-write-undoes-a-watchdog.md)
- [One coarse output keeps a stop from its device](a-coarse-output-freezes-its-device.md)
- [A watchdog that writes feed starves between commands](a-watchdog-starves-between-commands.md)
- [After a pause in the commands, none reaches a slow device again](a-pause-in-the-commands-freezes-a-slow-device.md)
- [A motor that its device stops with a value below its range starts again](a-stop-below-the-range-is-undone.md)
- [A pump restarts when its gateway returns just before the watchdog trips](pump-restarts-after-a-reconnection.md)
- [A valve that its watchdog closed is reopened with no command](stale-correction-reopens-a-valve.md)
- [One lost Modbus request undoes a manual move](one-lost-request-undoes-a-manual-move.md)
- [A device that comes and goes stops its gateway's other outputs](a-flapping-device-stops-the-others.md)
- [A pause in the commands lengthens the life of a lost start](a-pause-lengthens-a-lost-start.md)
- [Commands are accepted but never reach the device](accepted-commands-never-leave.md)
- [An old Modbus reading is used as good](old-modbus-reading-used-as-good.md)
- [An output that leaves the map stays on](a-moved-output-stays-on.md)
- [Many devices stall a gateway or use up its files, and a slow one looks healthy](many-devices-stall-a-gateway.md)
- [A watchdog that stops a barely turning pump goes unnoticed](watchdog-is-missed-at-a-small-output.md)
- [The simulated plant obeys a command whose lease has run out](simulated-plant-obeys-after-its-lease.md)
- [A cut-off gateway takes the only connection](a-cut-off-gateway-takes-the-only-connection.md)
- [A float's fault code reads good](a-floats-fault-code-reads-good.md)
- [A mute display stops a rack unseen](a-mute-display-stops-a-rack-unseen.md)
- [A reading of zero is not zero](a-reading-of-zero-is-not-zero.md)
- [A refused writer is not replaced](a-refused-writer-is-not-replaced.md)
- [A restart takes a sensor's answer for a valve's](a-restart-takes-a-sensor-for-a-valve.md)
- [A slow rack stops a pump just started](a-slow-rack-stops-a-pump-just-started.md)
- [A removed pump ran on, since an old share gave it to another line](a-stale-share-leaves-a-removed-pump-on.md)
- [Dead meters trip their neighbour's pump](dead-meters-trip-their-neighbours-pump.md)
- [One connection keeps another rack dark](one-connection-keeps-another-rack-dark.md)
- [One damaged frame trips a pump](one-damaged-frame-trips-a-pump.md)
- [One late answer swaps sensors for good](one-late-answer-swaps-sensors-for-good.md)
- [Slow polls that come due together trip a pump](slow-polls-all-at-once-trip-a-pump.md)
- [Two answers at once lose one](two-answers-at-once-lose-one.md)
- [A late answer opens a lone unit's valve](a-late-answer-opens-a-lone-units-valve.md)
- [A slow written neighbour trips a pump](a-slow-written-neighbour-trips-a-pump.md)
- [A counted-down heartbeat leaves a pump on](a-counted-down-heartbeat-leaves-a-pump-on.md)
- [A noisy read-back leaves a pump on](a-noisy-read-back-leaves-a-pump-on.md)
- [A rack's reset shuts a cooling valve for good](a-racks-reset-shuts-a-cooling-valve-for-good.md)
- [A hang-up is logged every second](a-hang-up-is-logged-every-second.md)
- [Adding a meter hangs up on its bridge](adding-a-meter-hangs-up-on-its-bridge.md)
- [An unconfirmed start is written again](an-unconfirmed-start-is-written-again.md)
- [A stop just after a dead rack is added loses cycles](a-stop-after-a-dead-new-rack-loses-cycles.md)
- [An early start trips on a rack with one connection](an-early-start-trips-on-a-one-connection-rack.md)
- [A cached heartbeat hides a successor](a-cached-heartbeat-hides-a-successor.md)
- [A second read-back drops a saved move](a-second-read-back-drops-a-move.md)
- [A recalled write shuts a valve](a-recalled-write-shuts-a-valve.md)
- [A slow rack's trip is undone](a-slow-racks-trip-is-undone.md)
- [A gateway takes its own heartbeat for another's](a-gateway-takes-its-own-heartbeat-for-anothers.md)
- [A gateway's restart trips an idle pump](a-gateways-restart-trips-an-idle-pump.md)
- [A held valve that fails open restarts unasked](a-held-valve-that-fails-open-restarts-unasked.md)

### An epoch falls, or output is late

- [A short stall darkens a rack for 15 s](a-short-stall-darkens-a-rack-for-15-s.md)
- [A lost reset darkens a rack for good](a-lost-reset-darkens-a-rack-for-good.md)
- [Two hang-ups slow a device for good](two-hang-ups-slow-a-device-for-good.md)
- [A lap bars the way back](a-lap-bars-the-way-back.md)
- [A dead new rack stalled its neighbour](a-dead-new-rack-stalls-its-neighbour.md)

### An answer is wrong

- [A write that the device acknowledges and ignores passes for done](an-ignored-write-passes-for-done.md)
- [A line whose device ignores writes is healthy](unanswered-writes-look-healthy.md)
- [The guide says that a watchdog trips more motors than it does](watchdog-trips-only-its-own-motors.md)
- [A corrected turn stays refused](a-corrected-turn-stays-refused.md)
- [A unit that stays a request behind is misread](a-serial-answer-can-be-too-late.md)
- [A turn ignores its device's limits](a-turn-ignores-its-devices-limits.md)
- [A bridge's pause starves a watchdog](a-bridges-pause-starves-a-watchdog.md)
- [A removed pump stayed on after its rack briefly refused writes](a-refused-safe-value-counts-as-taken.md)
- [One lost frame blinds a meter for 7 s](one-lost-frame-blinds-a-meter.md)
- [A short freeze kills the only gateway](a-short-freeze-kills-the-only-gateway.md)
- [A locked rack passes for having no such output](a-locked-rack-passes-for-having-no-output.md)
- [A past failure hides a connection on its way](a-past-failure-hides-a-connection-on-its-way.md)
- [A paused gateway takes back a write](a-paused-gateway-takes-back-a-write.md)
- [A replaced gateway writes beside its successor](a-replaced-gateway-hears-nobody.md)
- [A restart forgets an abandoned rack](a-restart-forgets-an-abandoned-rack.md)
- [An isolated gateway writes on its return](an-isolated-gateway-writes-on-its-return.md)
- [An unheard gateway trusts its own map](an-unheard-gateway-trusts-its-own-map.md)
- [A restart blinds a bridge's meters for 26 s](a-restart-blinds-a-bridges-meters-for-26-s.md)
- [A write-only heartbeat leaves a dose open](a-write-only-heartbeat-leaves-a-dose-open.md)
- [A cable flap reopens a shut valve](a-cable-flap-reopens-a-shut-valve.md)
- [A contained gateway is never killed](a-contained-gateway-is-never-killed.md)
- [An example cannot lose its partner](an-example-cannot-lose-its-partner.md)

## Doses

### Saved data is lost

- [A dose runs twice after a blackout, on an old image](a-dose-runs-twice-on-an-old-image.md)
- [A dose that a revision had cut could not be asked about](a-cut-dose-cannot-be-asked-about.md)

### Machinery moves when it should not

- [A takeover cuts doses](a-takeover-cuts-doses.md)
- [A late write opens a dose's valve twice, and the dose is done](a-late-write-opens-a-dose-twice.md)
- [A faint dose that a late write has shut is opened again, and is done](a-faint-dose-is-opened-again.md)
- [A dose opens its valve again after the watchdog has closed it](dose-opens-twice.md)
- [A dose runs on while one input request goes unanswered](dose-runs-on-behind-one-dead-read.md)
- [A dose runs again after a blackout and a reseed](dose-runs-again-after-a-reseed.md)
- [A dose that everybody has forgotten runs again](a-forgotten-dose-runs-again.md)
- [A dose starts on an interlock that is out of date](dose-on-a-stale-interlock.md)
- [A blink of a remote interlock refuses a dose](a-blink-refuses-a-dose.md)
- [A dose opens though its interlock was saved first](a-dose-outruns-its-saved-interlock.md)
- [A refusing rack cuts another's doses](a-refusing-rack-cuts-anothers-doses.md)
- [A revision starts a dose again](a-revision-starts-a-dose-again.md)
- [A moved rack cuts its neighbour's dose](a-moved-rack-cuts-its-neighbours-dose.md)
- [A dead new rack with one connection cuts a dose on its neighbour](a-dead-one-connection-rack-cuts-a-dose.md)
- [A gateway's restart strokes a resting valve](a-gateways-restart-strokes-a-resting-valve.md)

### An answer is wrong

- [`baton act` calls a used id done, as if it had run now](act-hides-a-repeat.md)
- [An id that was used again answered `done`, and nothing ran](a-reused-id-answered-done.md)
- [A dose that its device never ended is done](endless-dose-is-done.md)
- [A dose that ran for too long is done](dose-overruns-and-is-done.md)
- [A dose that the watchdog ended during a stall is done](dose-through-a-stall-is-done.md)
- [A dose of 6 s that ran for 3 s is reported done](a-cut-dose-is-reported-done.md)
- [A frozen gateway calls an overdose done](a-frozen-gateway-calls-an-overdose-done.md)
- [One copy's clock has a sound dose called late](one-clock-has-a-sound-dose-called-late.md)
- [A sound dose ended as unknown](a-sound-dose-ends-unknown.md)
- [A long dose turns unknown while it runs](running-dose-turns-unknown.md)
- [After a reseed, a dose is refused though its gateway's log is whole](a-dose-is-refused-beside-a-whole-log.md)
- [A dose takes the last one's opening for its own](a-dose-takes-the-last-ones-opening-for-its-own.md)
- [A first dose was called a repeat](a-first-dose-is-called-a-repeat.md)
- [A jump of a gateway's clock passes a short dose](a-jump-of-a-gateways-clock-passes-a-short-dose.md)
- [A fast clock calls a short dose done](a-fast-clock-calls-a-short-dose-done.md)
- [An overdose is called cut short](an-overdose-is-called-cut-short.md)

### Security, crashes and hangs

- [A flood of doses keeps every copy from starting](a-flood-of-doses-keeps-copies-from-starting.md)

## Loops, motors, alarms and forces

### Saved data is lost

- [After a blackout in a reseed, a valve never takes a saved write](a-blackout-in-a-reseed-leaves-the-line-dark.md)
- [A force landed after its deadline](a-force-lands-after-its-deadline.md)
- [A returning block lacks its saved values](a-returning-block-lacks-its-saved-values.md)

### Machinery moves when it should not

- [`baton set` gives an order twice, and restarts a stopped pump](a-command-gives-an-order-twice.md)
- [A stop landed after its deadline](a-stop-lands-after-its-deadline.md)
- [A busy point kept an emergency stop out](a-busy-point-keeps-an-emergency-stop-out.md)
- [A burst of stops got 429](a-burst-of-stops-gets-429.md)
- [A burst of unsaved stops left pumps running](a-burst-of-unsaved-stops-leaves-pumps-running.md)
- [A saved stop outlasted a later saved write](a-saved-stop-outlasts-a-later-saved-write.md)
- [A deaf copy drops a stop](a-deaf-copy-drops-a-stop.md)
- [A blackout forgets an unsaved stop](a-blackout-forgets-an-unsaved-stop.md)
- [Late orders count at an approximate start](late-orders-count-at-an-approximate-start.md)
- [A loop with derivative but no integral action loses its bias](a-loop-with-derivative-action-loses-its-bias.md)
- [Retuning bumps a paused loop](retuning-bumps-a-paused-loop.md)
- [The integral winds up](the-integral-winds-up.md)
- [A line's only gateway loses the state when it restarts](a-lone-gateway-loses-the-state.md)
- [A pump that barely turned turns again after the safe state](a-pump-turns-again-after-the-safe-state.md)
- [A held leg of a split range is slammed](a-held-leg-of-a-split-range-is-slammed.md)
- [A held loop jumps after an outage](a-held-loop-jumps-after-an-outage.md)
- [A ramp is skipped](a-ramp-is-skipped.md)
- [An outer loop leaves its tracked output](an-outer-loop-leaves-its-tracked-output.md)
- [A latch is lost with the state](a-latch-is-lost-with-the-state.md)
- [An interlock trusts a block on a dead device](an-interlock-trusts-a-block-on-a-dead-device.md)
- [An interlock waits for its gateway to start](an-interlock-waits-for-its-gateway.md)
- [A pump in automatic restarts by itself](a-pump-in-automatic-restarts-by-itself.md)
- [An idle pump's unsaved trip is lost](an-idle-pumps-trip-is-lost.md)
- [Going to manual moves the output](going-to-manual-moves-the-output.md)
- [A reset starts a motor](a-reset-starts-a-motor.md)
- [An older order undoes a lock-out](an-older-order-undoes-a-lock-out.md)
- [A late order undoes a saved stop](a-late-order-undoes-a-saved-stop.md)
- [A stop that is overtaken undoes the start that followed it](an-overtaken-stop-undoes-a-later-start.md)
- [A pump restarts after its gateway has stalled](pump-restarts-after-a-stall.md)
- [A pump restarts after a trip that the gateway's clock did not show](pump-restarts-after-an-unseen-trip.md)
- [A stop waits behind a write that always fails, and no fault is shown](a-stop-waits-behind-a-failing-write.md)
- [Running motors trip when every other one runs](running-motors-starve-the-poll.md)
- [A motor with no safe value starts again by itself](a-motor-with-no-safe-value-restarts.md)
- [A motor starts seconds past its order's deadline, when its device returns](lost-start-outlives-its-order.md)
- [A motor that was found off starts again, if its device is lost just then](a-motor-found-off-starts-when-its-device-returns.md)
- [A motor starts on an order from before its watchdog stopped it](an-order-outlives-the-watchdog.md)
- [A gateway that keeps crashing keeps its outputs where they were](crash-loop-feeds-the-watchdog.md)
- [Machinery restarts when a full log disk has room again](machinery-restarts-after-a-full-log.md)
- [A latched heater and a pump start again when a gateway's log disk has room](a-heater-restarts-after-a-full-log.md)
- [A reading from another gateway grows old on its way to the valve](remote-reading-grows-old-on-its-way.md)
- [A new line's pumps are tripped at its first start](a-new-lines-first-start-is-approximate.md)
- [A start that closely follows a stop is taken back](a-quick-restart-is-taken-back.md)
- [A setpoint or a permissive overtakes the halt before it](a-setting-overtakes-a-halt.md)
- [A stalled drive thread gets a write with another's dates](a-stalled-drive-thread-gets-the-wrong-dates.md)
- [Orders suffer behind a start that waits for a chain of blocks](orders-suffer-behind-a-chain.md)
- [A trip that is saved late stops the motor again](a-late-trip-stops-a-restarted-motor.md)
- [A start overtakes the write that withdrew its permissive](a-start-overtakes-its-permissive.md)
- [A stop waits for ever behind a recipe that cannot reach its gateway](a-stop-waits-behind-a-recipe.md)
- [A restarted gateway's first command has old settings](a-restarted-gateway-gets-old-settings-first.md)
- [A reading that equals its limit trips nothing](an-equal-reading-trips-nothing.md)
- [A limit that limits nothing](a-limit-that-limits-nothing.md)
- [A long expression is always bad](a-long-expression-is-always-bad.md)
- [A proportional override keeps its valve shut](a-proportional-override-keeps-its-valve-shut.md)
- [A saved abort is wiped by the next write](a-saved-abort-is-wiped-by-the-next-write.md)
- [A total hides what it missed at the start](a-total-hides-what-it-missed-at-the-start.md)
- [A total that is zeroed in starting is not](a-total-that-is-zeroed-in-starting-is-not.md)
- [A withdrawn order opens a valve](a-withdrawn-order-opens-a-valve.md)
- [An ended force leaves a pump on](an-ended-force-leaves-a-pump-on.md)
- [An interlock on a square root never trips](an-interlock-on-a-square-root-never-trips.md)
- [Forcing an interlock to `nan` bypasses it](forcing-an-interlock-to-nan-bypasses-it.md)
- [A master in manual lost its output](a-master-in-manual-loses-its-output.md)
- [A sampled loop missed its samples](a-sampled-loop-misses-its-samples.md)
- [A sampled loop never acted if its analyser rested](a-sampled-loop-never-acts-if-its-analyser-rests.md)
- [A takeover restarted a master's ramp](a-takeover-restarts-a-masters-ramp.md)
- [A trimmed ratio of no flow held its valve](a-trimmed-ratio-of-no-flow-holds-its-valve.md)
- [An override out of service held its valve open](an-override-out-of-service-holds-its-valve-open.md)
- [One bad reading handed a valve to its override](one-bad-reading-hands-a-valve-to-its-override.md)
- [One bad reading restarted a master's ramp](one-bad-reading-restarts-a-masters-ramp.md)
- [A bad meter let a master undo the safe state](a-bad-meter-lets-a-master-undo-the-safe-state.md)
- [The watch for pulses tripped pumps falsely](a-burst-of-writes-trips-a-pump-falsely.md)
- [A far master undid a watchdog](a-far-master-undoes-a-watchdog.md)
- [A force elsewhere let a master reopen a valve](a-force-elsewhere-lets-a-master-reopen-a-valve.md)
- [A master dropped a move while it held](a-master-drops-a-move-while-it-holds.md)
- [A snapshot hides a pulsed abort](a-snapshot-hides-a-pulsed-abort.md)
- [One bad reading moved an override in manual](one-bad-reading-moves-an-override-in-manual.md)
- [A blind owner lost its override](a-blind-owner-loses-its-override.md)
- [A returning follower dropped its master's move](a-returning-follower-drops-its-masters-move.md)
- [A short trip left a blind valve open](a-short-trip-leaves-a-blind-valve-open.md)
- [Noise ratcheted a blind loop's valve](noise-ratchets-a-blind-loops-valve.md)
- [Tracking slammed a resting analyser's valve](tracking-slams-a-resting-analysers-valve.md)
- [A blackout forgets an unrecorded stop](a-blackout-forgets-an-unrecorded-stop.md)
- [A long takeover restarts loops](a-long-takeover-restarts-loops.md)
- [A needless acknowledgement fails at a survivor](a-needless-acknowledgement-fails-at-a-survivor.md)
- [A new holder explains away a found valve](a-new-holder-explains-away-a-found-valve.md)
- [A snapshot hides a pulse in an expression](a-snapshot-hides-a-pulse-in-an-expression.md)
- [A stop lies in wait for its sensor](a-stop-lies-in-wait-for-its-sensor.md)
- [A blackout opens an orphaned cascade](a-blackout-opens-an-orphaned-cascade.md)
- [A far limit refuses an interlock](a-far-limit-refuses-an-interlock.md)
- [A far valve shuts late](a-far-valve-shuts-late.md)
- [A follower zeroes what a program reads](a-follower-zeroes-what-a-program-reads.md)
- [A verdict is erased for a calculation](a-verdict-is-erased-for-a-calculation.md)
- [An expression unmakes a halt](an-expression-unmakes-a-halt.md)
- [An expression's interlock waits for a majority](an-expressions-interlock-waits-for-a-majority.md)
- [An acknowledged stop hides the next](an-acknowledged-stop-hides-the-next.md)
- [A lagging holder drops a force](a-lagging-holder-drops-a-force.md)
- [A restart drops a saved move](a-restart-drops-a-saved-move.md)
- [A loss of memory drops a move toward safe](a-loss-of-memory-drops-a-move-toward-safe.md)
- [A silent rack trips a start](a-silent-rack-trips-a-start.md)
- [A takeover stops a pump just started](a-takeover-stops-a-pump-just-started.md)

### An epoch falls, or output is late

- [Values from behind another gateway went stale on a sound line](values-from-another-gateway-went-stale.md)

### An answer is wrong

- [A second fault has no alarm](a-second-fault-has-no-alarm.md)
- [A force's refusal named a false range](a-force-names-a-false-range.md)
- [A force outlasts a phase that cannot run](a-force-outlasts-a-phase-that-cannot-run.md)
- [A second loss of memory came acknowledged](a-second-loss-of-memory-comes-acknowledged.md)
- [A viewer could hide an alarm from the next operator](a-viewer-hides-an-alarm.md)
- [An acknowledgement covered the next trip](an-acknowledgement-covers-the-next-trip.md)
- [Chattering sensors erased a high alarm](chattering-sensors-erase-a-high-alarm.md)
- [A blackout restarted an alarm's delay](a-blackout-restarts-an-alarms-delay.md)
- [A flood hid a new raising and a bad sensor](a-flood-hides-a-new-raising-and-a-bad-sensor.md)
- [A flood lost an alarm](a-flood-loses-an-alarm.md)
- [A trimmed ratio in manual changed by itself](a-trimmed-ratio-in-manual-changes-by-itself.md)
- [An expired force is told again](an-expired-force-is-told-again.md)
- [A saved interlock is wiped by the next write](a-saved-interlock-is-wiped-by-the-next-write.md)
- [A halt with two limits is not saved](a-halt-with-two-limits-is-not-saved.md)
- [A long row across gateways expires](a-long-row-across-gateways-expires.md)
- [A repeated force was made twice](a-repeated-force-is-made-twice.md)
- [A resting analyser slowed a ramp](a-resting-analyser-slows-a-ramp.md)
- [An acknowledgement covered later failures](an-acknowledgement-covers-further-bad-sensors.md)
- [Restarted gateways lose a state that their holder still has](restarted-gateways-lose-a-living-state.md)
- [A repeat acknowledges a later trip](a-repeat-acknowledges-a-later-trip.md)
- [A dead analyser turned a ramp into a step](a-dead-analyser-turns-a-ramp-into-a-step.md)
- [The horn stops unsilenced](the-horn-stops-unsilenced.md)
- [A pulsing pressure raised no alarm](a-pulsing-pressure-raises-no-alarm.md)
- [A missed start passes an unsaved interlock](a-missed-start-passes-an-unsaved-interlock.md) (open)
- [A holder that is cut off repeats a stop](a-cut-off-holder-repeats-a-stop.md)
- [A saved stop's repeat was refused](a-saved-stops-repeat-is-refused.md)
- [A force that a token had ended returned](a-force-that-a-token-ended-returns.md)
- [A refused release ends a later force](a-refused-release-ends-a-later-force.md)
- [A trip is given the wrong cause](a-trip-is-given-the-wrong-cause.md)

### Security, crashes and hangs

- [Writing a count of alarms killed every copy](writing-an-alarm-count-kills-every-copy.md)

## Programs

### Machinery moves when it should not

- [A latched program goes on after the safe state](a-latched-program-goes-on-after-the-safe-state.md)
- [`ABS` is negative, and midnight does not wrap](abs-is-negative-and-midnight-does-not-wrap.md)
- [An argument after a named one is dropped](an-argument-after-a-named-one-is-dropped.md)

### An answer is wrong

- [A dead program was shown as running](a-dead-program-is-shown-running.md)
- [A program's fault named the wrong line after a revision](a-faults-mark-stays-on-its-old-line.md)
- [Asking an element for NaN faults](asking-an-element-for-nan-faults.md)
- [A program that faulted was rolled out to every line](a-faulting-program-passes-the-first-line.md)
- [Foreign code runs differently](foreign-code-runs-differently.md)

### Security, crashes and hangs

- [Slips that the new language took in silence](slips-that-the-new-language-took-in-silence.md)

## Batches

### Saved data is lost

- [Two restores at once lose one](two-restores-at-once-lose-one.md)
- [An amount that is saved beside a start is lost](an-amount-saved-beside-a-start-is-lost.md)
- [A renamed unit hid its batches' records](a-renamed-unit-hides-its-batch-records.md)
- [A batch that was damaged at every copy went missing in silence](a-damaged-batch-went-missing-in-silence.md)
- [A reseed gave up a lot number](a-reseed-gave-up-a-lot-number.md)

### Machinery moves when it should not

- [An amount beside a cleared start is ignored](an-amount-beside-a-cleared-start-is-ignored.md)
- [A retried start drops the written amount](a-retried-start-drops-the-written-amount.md)
- [A tare is taken before the last valve has shut](a-tare-is-taken-before-the-last-valve-has-shut.md)
- [A batch completes without its pump's device](a-batch-completes-without-its-pumps-device.md)
- [A batch takes the next batch's amount](a-batch-takes-the-next-batchs-amount.md)
- [A blackout drops the hold's orders](a-blackout-drops-the-holds-orders.md)
- [A failed probe leaves the kettle hot](a-failed-probe-leaves-the-kettle-hot.md)
- [A feed that is passed in and out stays open on a hold](a-feed-passed-in-and-out-stays-open-on-hold.md)
- [A flickering question erased its batch](a-flickering-question-erases-the-batch.md)
- [A flush pump runs on once its batch is held](a-flush-pump-runs-on-once-its-batch-is-held.md)
- [A hold cuts a timed charge short](a-hold-cuts-a-timed-charge-short.md)
- [A hold in a short outage leaves the feed open](a-hold-in-a-short-outage-leaves-the-feed-open.md)
- [A hold just after the start is dropped](a-hold-just-after-the-start-is-dropped.md)
- [A hold stops the kettle's stirrer](a-hold-stops-the-kettles-stirrer.md)
- [A lost memory leaves a held batch's pump on](a-lost-memory-leaves-a-held-batchs-pump-on.md)
- [A phase's clock skips short upsets](a-phases-clock-skips-short-upsets.md)
- [A pump outlives its aborted phase](a-pump-outlives-its-aborted-phase.md)
- [A question shows words that the phase replaced](a-question-shows-words-that-the-phase-replaced.md)
- [A removed phase leaves its pump running](a-removed-phase-leaves-its-pump-running.md)
- [A shared pump's safe state holds no batch](a-shared-pumps-safe-state-holds-no-batch.md)
- [A stopped phase's outputs stay good](a-stopped-phases-outputs-stay-good.md)
- [A stopping batch doses again after a blackout](a-stopping-batch-doses-again-after-a-blackout.md)
- [A survivor's abort is called a failure](a-survivors-abort-is-called-a-failure.md)
- [A takeover shuts a feed](a-takeover-shuts-a-feed.md)
- [A timed charge overruns after the safe state](a-timed-charge-overruns-after-the-safe-state.md)
- [An abort between steps leaves the kettle hot](an-abort-between-steps-leaves-the-kettle-hot.md)
- [An abort leaves a phase's pump running](an-abort-leaves-a-phases-pump-running.md)
- [An abort leaves a blind loop's feed open](an-abort-leaves-a-blind-loops-feed-open.md)
- [An abort leaves a dribbling feed open](an-abort-leaves-a-dribbling-feed-open.md)
- [A returning choice opens the acid valve](a-returning-choice-opens-the-acid-valve.md)
- [An abort started a stopped motor](an-abort-starts-a-stopped-motor.md)
- [An abort's dose ended short, unsaid](an-aborts-dose-ends-short-unsaid.md)
- [A slow dosing valve leaves a pump on](a-slow-dosing-valve-leaves-a-pump-on.md)
- [An idle stop disarmed an abort's quench](an-idle-stop-disarms-an-aborts-quench.md)
- [A blackout repeated a dose that waits for its pump](a-blackout-repeats-a-dose-that-waits-for-its-pump.md)
- [An abort after a blackout started a stopped pump](an-abort-after-a-blackout-starts-a-stopped-pump.md)
- [A blackout opens a rested cascade's feed](a-blackout-opens-a-rested-cascades-feed.md)
- [A blackout repeats a finished dose](a-blackout-repeats-a-finished-dose.md)
- [A blackout repeats a hold's dose](a-blackout-repeats-a-holds-dose.md)
- [A blind follower keeps heating after an abort](a-blind-follower-keeps-heating-after-an-abort.md)
- [A complete step's output keeps its feed open](a-complete-steps-output-keeps-its-feed-open.md)
- [A dose counts while its follower is safe](a-dose-counts-while-its-follower-is-safe.md)
- [A dose ignores the watchdog's time](a-dose-ignores-the-watchdogs-time.md)
- [A far lamp holds a batch](a-far-lamp-holds-a-batch.md)
- [A feed outlives its phase's gateway](a-feed-outlives-its-phases-gateway.md)
- [A hold resets a calculation's limit](a-hold-resets-a-calculations-limit.md)
- [A hold starts a motor that was forced off](a-hold-starts-a-motor-that-was-forced-off.md)
- [A hold starts a pump after a blackout](a-hold-starts-a-pump-after-a-blackout.md)
- [A hold zeroes a total and opens a feed](a-hold-zeroes-a-total-and-opens-a-feed.md)
- [A moment of silence is not counted](a-moment-of-silence-is-not-counted.md)
- [A retried start undoes its abort](a-retried-start-undoes-its-abort.md)
- [A resume that waited undid a later hold](a-waiting-resume-undoes-a-later-hold.md)
- [A halt went to the next batch, and missed the one that ran](an-abort-misses-while-scada-polls-a-start.md)
- [A stop that was repeated just after a blackout was not given](a-stop-repeated-after-a-blackout-is-not-given.md)
- [A saved correction was replaced before control had judged it](a-saved-correction-is-replaced-unjudged.md)
- [A silent rack overdoses unrecorded](a-silent-rack-overdoses-unrecorded.md)
- [A soak holds once it is warm](a-soak-holds-once-it-is-warm.md)
- [A target vanishes with its step](a-target-vanishes-with-its-step.md)
- [A trip cuts an abort's dose short](a-trip-cuts-an-aborts-dose-short.md)
- [A verdict is erased for the next step](a-verdict-is-erased-for-the-next-step.md)
- [An abort leaves a master's feed open](an-abort-leaves-a-masters-feed-open.md)
- [An abort leaves a program's valve open](an-abort-leaves-a-programs-valve-open.md)
- [An abort misses a saved start](an-abort-misses-a-saved-start.md)
- [An abort's dose is charged with the feed's time](an-aborts-dose-is-charged-with-the-feeds-time.md)
- [An overheated batch cannot be stopped](an-overheated-batch-cannot-be-stopped.md)
- [A blackout forgets a far master's phase](a-blackout-forgets-a-far-masters-phase.md)
- [A blackout repeats what a survivor dosed](a-blackout-repeats-what-a-survivor-dosed.md)
- [A complete step's valve stays open](a-complete-steps-valve-stays-open.md)
- [A copy that was cut off failed a batch's abort](a-cut-off-copy-fails-a-batchs-abort.md)
- [A dead rack is counted as feeding](a-dead-rack-is-counted-as-feeding.md)
- [A dose counts behind a cut-off](a-dose-counts-behind-a-cut-off.md)
- [A far dose is out by seconds](a-far-dose-is-out-by-seconds.md)
- [A far valve misses its phase](a-far-valve-misses-its-phase.md)
- [A hold resets a shared target](a-hold-resets-a-shared-target.md)
- [A hold shuts the water and leaves the steam](a-hold-shuts-the-water-and-leaves-the-steam.md)
- [A later stir keeps a feed open](a-later-stir-keeps-a-feed-open.md)
- [A repeated start passes its abort](a-repeated-start-passes-its-abort.md)
- [A shared timer prolongs a dose](a-shared-timer-prolongs-a-dose.md)
- [An abort keeps a request as a limit](an-abort-keeps-a-request-as-a-limit.md)
- [An old blackout holds a new abort](an-old-blackout-holds-a-new-abort.md)
- [A batch was still started at a copy that did not hear its gateway](a-batch-still-picks-a-deaf-copy.md)
- [A typed amount becomes the default](a-typed-amount-becomes-the-default.md)
- [Several answers shorten a later feed](several-answers-shorten-a-later-feed.md)
- [An amount for the next batch swallowed a start](a-next-amount-swallows-a-start.md)
- [A short outage took from the next feed](a-short-outage-takes-from-the-next-feed.md)
- [A switch drops a bridge's correction](a-switch-drops-a-bridges-correction.md)
- [A hold resets a phase's own count](a-hold-resets-a-phases-own-count.md)
- [A blackout forgot leftovers](a-blackout-forgets-leftovers.md)
- [Two answers lengthen a later feed](two-answers-lengthen-a-later-feed.md)
- [A feed that ran over gets its next turn](a-feed-that-ran-over-gets-its-next-turn.md)
- [A feed ends on a dead rack, and is short](a-feed-ends-on-a-dead-rack.md)
- [A dose that works through a hold counts a phase that is run by hand](a-dose-that-works-on-counts-a-phase-by-hand.md)
- [Feeds on one timer end together](feeds-on-one-timer-end-together.md)
- [A batch runs on without its motor](a-batch-runs-on-without-its-motor.md)
- [A dead rack counted as feeding](a-dead-rack-counts-as-feeding.md)
- [A running gateway knew no feeds](a-gateway-knew-no-feeds.md)
- [A migrated batch lost its stirrer](a-migrated-batch-loses-its-stirrer.md)
- [A phase by hand freed withheld steam](a-phase-by-hand-frees-withheld-steam.md)
- [A phase by hand wiped a step's setpoint](a-phase-by-hand-wipes-a-steps-setpoint.md)
- [A resumed phase by hand lost its rate](a-resumed-phase-by-hand-loses-its-rate.md)
- [A skip opened a valve that holds](a-skip-opens-a-valve-that-holds.md)
- [A skip reset an earlier step's rate](a-skip-resets-an-earlier-steps-rate.md)
- [A skip rested another kettle's feed](a-skip-rests-another-kettles-feed.md)
- [An abort's quench in a plain tank stayed shut](an-aborts-quench-in-a-plain-tank-stays-shut.md)

### An epoch falls, or output is late

- [A resume undoes a later stop](a-resume-undoes-a-later-stop.md)
- [An inserted step runs beside a later one](an-inserted-step-runs-beside-a-later-one.md)
- [A batch was started at a copy that heard no gateway](a-batch-picks-a-copy-that-hears-no-gateway.md)
- [A hold stalls on a shared limit](a-hold-stalls-on-a-shared-limit.md)
- [Two batches could wait for each other over a header](two-batches-wait-over-a-header.md)
- [A revision stranded a batch that had just started, or made two wait for each other](a-revision-meets-a-batch.md)
- [A resume started a skipped step's pump](a-resume-starts-a-skipped-steps-pump.md)
- [A cooling step got a skipped step's full steam](a-cooling-step-gets-a-skipped-steps-full-steam.md)
- [Steam that was opened by hand stayed open in the next batch](steam-opened-by-hand-stays-open-in-the-next-batch.md)
- [A phase by hand jogged a withheld pump](a-phase-by-hand-jogs-a-withheld-pump.md)
- [A dose counted a phase by hand, through a net weight](a-dose-counts-a-phase-by-hand-through-a-net-weight.md)
- [A feed ran uncounted beside a phase by hand](a-feed-runs-uncounted-beside-a-phase-by-hand.md)
- [A rebound phase left its old pump running](a-rebound-phase-leaves-its-old-pump-running.md)
- [A revision gave two steps one header, or sent one into another batch's tank](a-revision-gives-two-steps-one-header.md)
- [A revised step that was skipped recorded nothing charged](a-revised-step-that-is-skipped-records-nothing-charged.md)
- [The record lacked the outputs of a hold's phase](a-holds-phase-records-no-outputs.md)
- [A pump ran on in a tank that was given back](a-pump-runs-on-in-a-tank-that-was-given-back.md)
- [An abort passed over a tank that a phase needed](an-abort-passes-over-a-tank-that-a-phase-needs.md)
- [A record omitted a dose into its second vessel](a-record-omits-a-dose-into-its-second-vessel.md)
- [Many units with phases stopped the line](many-units-with-phases-stop-the-line.md)
- [Many kettles lost an ended batch, and their lots](many-kettles-lose-an-ended-batch.md)
- [Many holds erased a batch's beginning](many-holds-erase-a-batchs-beginning.md)
- [Repeated holds erased a survivor's record](repeated-holds-erase-a-survivors-record.md)
- [A hold or an abort after an outage recorded too little](an-abort-in-an-outage-records-too-little.md)
- [The table gave an answer to the wrong run](the-table-gives-an-answer-to-the-wrong-run.md)
- [A hold's phase took over a step's row](a-holds-phase-takes-over-a-steps-row.md)

### An answer is wrong

- [A start's repeat is refused](a-starts-repeat-is-refused.md)
- [A batch starts without its refused amount](a-batch-starts-without-its-refused-amount.md)
- [A batch's record hides a force](a-batchs-record-hides-a-force.md)
- [A renamed parameter swapped a batch's amount](a-rollback-swaps-a-batchs-amount.md)
- [The kettle goes on past its pH](the-kettle-goes-on-past-its-ph.md)
- [The later of two recipes starts](the-later-of-two-recipes-starts.md)
- [A dead thermometer leaves the kettle's steam on](a-dead-thermometer-leaves-the-kettles-steam-on.md)
- [A dose completes on a NaN setpoint](a-dose-completes-on-a-nan-setpoint.md)
- [A dose completes with a dead meter](a-dose-completes-with-a-dead-meter.md)
- [A dose completes with its loop in manual](a-dose-completes-with-its-loop-in-manual.md)
- [A dose counts on behind an interlock](a-dose-counts-on-behind-an-interlock.md)
- [A hold shuts the purge it asked for](a-hold-shuts-the-purge-it-asked-for.md)
- [A hold waits for a frozen timer](a-hold-waits-for-a-frozen-timer.md)
- [A stirred hold uses up a timed dose](a-stirred-hold-uses-up-a-timed-dose.md)
- [Interventions move the lines of a batch's record](interventions-move-a-records-lines.md)
- [A blackout repeats the end of a dose](a-blackout-repeats-the-end-of-a-dose.md)
- [A blind loop defeated its guards](a-blind-loop-defeats-its-guards.md)
- [A blind loop's last seconds went uncounted](a-blind-loops-last-seconds-go-uncounted.md)
- [A resume repeated a dose that had run on](a-resume-repeats-a-dose-that-ran-on.md)
- [A revision put the default in place of a typed amount](a-revision-swaps-a-typed-amount-for-the-default.md)
- [A stage ended in a hold](a-stage-ends-in-a-hold.md)
- [A start slipped ahead of a new unit](a-start-slips-ahead-of-a-new-unit.md)
- [The kettle went on unstirred or blind](the-kettle-goes-on-unstirred-or-blind.md)
- [A reseed hides a running batch](a-reseed-hides-a-running-batch.md)
- [No batch starts after a reseed](no-batch-starts-after-a-reseed.md)
- [A blackout repeated a dose outside `Running`](a-blackout-repeats-a-dose-outside-running.md)
- [A blind kettle never reached its caustic](a-blind-kettle-never-reaches-its-caustic.md)
- [A reseed put a force that had ended into a batch's record](a-reseed-records-a-force-that-had-ended.md)
- [A choice that had left unrecorded came back as another](an-unrecorded-choice-returns-as-another.md)
- [Thirty minutes became thirty months](thirty-minutes-become-thirty-months.md)
- [A batch's record misses what people did](a-batchs-record-misses-what-people-did.md)
- [A bridge delivers a corrected order](a-bridge-delivers-a-corrected-order.md)
- [A plan takes an unheard batch for none](a-plan-takes-an-unheard-batch-for-none.md)
- [A hold's logic is dropped, and no edit is named](a-holds-logic-is-dropped-unnamed.md)
- [A hold's pump starts at the resume](a-holds-pump-starts-at-the-resume.md)
- [A resume skips its wait](a-resume-skips-its-wait.md)
- [An overrun is taken from the next feed](an-overrun-is-taken-from-the-next-feed.md)
- [A dose that waits for its flow is repeated](a-dose-that-waits-for-flow-is-repeated.md) (open)
- [A hold's order outlasts the resume](a-holds-order-outlasts-the-resume.md)
- [An answer stops the hold's stirrer](an-answer-stops-the-holds-stirrer.md)
- [A silent rack outfeeds its interval](a-silent-rack-outfeeds-its-interval.md)
- [A later amount hid a start's own](a-later-amount-hides-a-start.md)
- [An abort recorded too little of a dose that works through a hold](an-abort-records-a-through-hold-dose-too-low.md)

## Configuration and revisions

### Saved data is lost

- [One start on a wrong file dropped saved values](a-wrong-file-dropped-saved-values.md)
- [A new plant never started on hosts that had run one of the same name](a-new-plant-never-started-on-used-hosts.md)
- [Listing the copies in another order left the line dark](reordered-copies-left-the-line-dark.md)
- [A full disk made a later revision void](a-full-disk-makes-a-stopped-apply-void.md)

### Machinery moves when it should not

- [A rollout trusts the wrong line](a-rollout-trusts-the-wrong-line.md)
- [Two lines drove one device](two-lines-drove-one-device.md)
- [Two gateways of one line write to one device](two-gateways-share-a-device.md)
- [An edit that was never applied let a second line take a valve](a-draft-lets-two-lines-drive-one-valve.md)
- [A rack passed to another gateway while its old one was cut off](a-moved-valve-gets-two-writers.md)
- [A pump renamed to a spare runs on](a-pump-renamed-to-a-spare-runs-on.md)
- [A gateway was stopped before its rack had taken the safe values](a-removed-gateway-leaves-its-pump-on.md)
- [A line was removed with its valve open](a-removed-line-leaves-its-valve-open.md)
- [A rescaled valve shut unannounced](a-rescaled-valve-shuts-unannounced.md)
- [The plan hid a rewired pump's trip](the-plan-hides-a-rewired-pumps-trip.md)
- [Two engineers gave one valve to two lines](two-lines-drive-one-valve.md)
- [Two tags become one in an interlock](two-tags-become-one-in-an-interlock.md)
- [A device passed on from a line that could not cede it](a-line-with-no-majority-cedes-nothing.md)
- [A new partner leaves a removed pump on](a-new-partner-leaves-a-removed-pump-on.md)
- [A repeated rollback undoes itself](a-repeated-rollback-undoes-itself.md)
- [A retuning is refused after its yes](a-retuning-is-refused-after-its-yes.md)
- [A second partner leaves a removed pump on](a-second-partner-leaves-a-removed-pump-on.md)
- [A stale plan is applied](a-stale-plan-is-applied.md)
- [A switch makes apply forget a running pump](a-switch-makes-apply-forget-a-running-pump.md)
- [Removing a dead unit stops its neighbour's pump](removing-a-dead-unit-stops-its-neighbours-pump.md)
- [A new writer puts off a removed output](a-new-writer-puts-off-a-removed-output.md)
- [A removed pair leaves its pump on](a-removed-pair-leaves-its-pump-on.md)
- [A batch during the question kept the old amount](a-batch-during-the-question-keeps-the-old-amount.md)
- [A line was removed with its valve open](a-line-is-removed-with-its-valve-open.md)
- [A stopped line's revision kept the next batch's amount](a-stopped-apply-keeps-the-next-batchs-amount.md)
- [A stopped line's revision turned `auto` into `run`](a-stopped-apply-turns-auto-into-run.md)

### An epoch falls, or output is late

- [An apply counts a copy that no longer votes](an-apply-counts-a-retired-voter.md)
- [A gateway with too many inputs was never driven](a-gateway-with-too-many-inputs-was-never-driven.md)
- [Timing that the check accepted lost the lease, and orders, on a sound line](accepted-timing-lost-the-lease.md)
- [`baton check` passed a plant that could not run](the-check-passed-a-plant-that-could-not-run.md)
- [A changed address passed the check, and cut the commands off from the node](a-changed-address-cut-the-commands-off.md)
- [A revision after a takeover blanks values](a-revision-after-a-takeover-blanks-values.md)
- [Outgoing voters leave the line dark](outgoing-voters-leave-the-line-dark.md)
- [An apply that was cut short left a line needing two majorities](a-cut-short-apply-leaves-two-majorities.md)
- [A moved rack refuses its new pair](a-moved-rack-refuses-its-new-pair.md)
- [A rack that has passed on keeps its old gateway down](a-passed-rack-keeps-its-old-gateway-down.md)
- [Changes of many lines stalled each other](changes-of-many-lines-stall-each-other.md)
- [A change that is cut short bars the arbiter](a-cut-short-change-bars-the-arbiter.md)
- [A moved rack stays refused](a-moved-rack-stays-refused.md)
- [An abandoned change waits for its newcomer](an-abandoned-change-waits-for-its-newcomer.md)
- [A revision of many points stalls writes](a-revision-of-many-points-stalls-writes.md)
- [A repeated `replace` moved a line to the wrong address](replace-repeated-moves-a-line-to-the-wrong-address.md)

### An answer is wrong

- [`baton check` accepts a line that can never be published](a-line-too-large-to-publish.md)
- [No client trusted a copy that joined at a new gateway's address](a-copy-beside-a-new-gateway-is-never-trusted.md)
- [A machine that died in a rotation could not be replaced](a-death-in-a-rotation-cannot-be-mended.md)
- [A long revision's summary hid its removals](a-long-revision-hides-its-removals.md)
- [Prometheus could not scrape a copy at a new address](a-new-copy-cannot-be-watched.md)
- [A new interlock ended another's bypass](a-new-interlock-ends-anothers-bypass.md)
- [A line that was removed and added again never started](a-remade-line-never-starts.md)
- [A rollback revived a value that did not fit](a-rollback-revives-a-value-that-did-not-fit.md)
- [A saved choice changed its meaning](a-saved-choice-changes-its-meaning.md)
- [A stray quote swallows the rest of a sheet](a-stray-quote-swallows-the-rest-of-a-sheet.md)
- [An added copy could not be given the line](an-added-copy-cannot-be-given-the-line.md)
- [Every machine refused the first disks of an added line](an-added-line-cannot-get-its-disks.md)
- [An exported description becomes a formula](an-exported-description-becomes-a-formula.md)
- [An import takes thousands for decimals](an-import-takes-thousands-for-decimals.md)
- [`apply --stopped` took a running line for stopped](apply-stopped-passes-a-running-line.md)
- [The plan overlooked a bypass](the-plan-overlooks-a-bypass.md)
- [The plan overlooked a returning value](the-plan-overlooks-a-returning-value.md)
- [A dead gateway blocked an edit of another unit](a-dead-gateway-blocks-an-unrelated-edit.md)
- [A returning value changes its unit](a-returning-value-changes-its-unit-unsaid.md)
- [A change of partners pauses a section](a-change-of-partners-pauses-a-section.md)
- [A failed removal cannot be rolled back](a-failed-removal-cannot-be-rolled-back.md)
- [A line from another directory is not asked](a-line-from-another-directory-is-not-asked.md)
- [A removed line is not seen safe](a-removed-line-is-not-seen-safe.md)
- [An old directory overlooked a line](a-revocation-overlooks-an-added-line.md)
- [A rollback of a claim undoes an earlier edit](a-rollback-of-a-claim-undoes-an-earlier-edit.md)
- [A second stopped revision revives a value](a-second-stopped-revision-revives-a-value.md)
- [A spare goes back a revision](a-spare-goes-back-a-revision.md)
- [An isolated rack blocks the next change](an-isolated-rack-blocks-the-next-change.md)
- [A node whose networks were swapped passed the check](swapped-networks-pass-the-check.md)
- [A line that was added while the others were down stayed unknown to them](a-line-added-in-the-dark-stays-unknown.md)
- [A past holder gets a newcomer's name](a-past-holder-gets-a-newcomers-name.md)
- [A revision that was being taken up passed for another file](a-revision-passes-for-another-file.md)
- [An apply that was cut short left files that did not load](a-cut-apply-leaves-the-plants-files-mixed.md)
- [An `init` that was cut short left half the shares](a-cut-init-leaves-half-the-shares.md)
- [A repeated revision of a stopped line could not be rolled back](a-repeated-stopped-apply-cannot-be-rolled-back.md)
- [A running line was called removed](a-running-line-is-called-removed.md)
- [`replace` passed over a line that named no host](replace-passes-over-a-line-that-names-no-host.md)
- [A draft that does not load is put aside without a word](a-broken-draft-is-put-aside-unsaid.md)

### Security, crashes and hangs

- [The drop-in for real-time priority had no effect](the-real-time-drop-in-had-no-effect.md)
- [A machine with a copy and the only gateway could not be replaced](a-dead-copy-and-gateway-cannot-be-replaced.md)
- [A gateway that missed the replacement of every copy was never driven again](a-gateway-that-was-away-never-returns.md)
- [A line whose new copy had no vote was called healthy](a-half-replaced-line-is-called-healthy.md)
- [A gateway refused to start, long after it had been given another line's rack](a-moved-rack-keeps-a-gateway-from-starting.md)
- [A copy that had left its line kept its whole machine down](a-removed-copy-stops-its-host.md)
- [No machine could be replaced under a site's own authority](a-sites-own-authority-bars-replacing.md)
- [A change that waited for a new copy was called applied](an-unfinished-change-is-called-applied.md)
- [Removing a gateway ended every copy, and none started again](removing-a-gateway-kills-every-copy.md)
- [No node started after a revision had reordered the nodes](reordered-copies-never-start-again.md)

## Backups and upgrades

### Saved data is lost

- [A copy's files from a backup pass for its own disk](a-copys-backup-passes-for-its-disk.md)
- [A backup missed the survivor's writes](a-backup-missed-the-survivors-writes.md)
- [A backup came from a copy that was cut off](a-backup-came-from-a-cut-off-copy.md)
- [A survivor's backup replaced the last good one](a-survivors-backup-replaced-a-good-one.md)
- [A backup of a provisional line lacked a saved write](a-backup-rested-on-a-provisional-copy.md)
- [A backup lacks the recipes](a-backup-lacks-the-recipes.md)
- [A migration of a running line loses writes](a-migration-of-a-running-line-loses-writes.md)
- [An export fails after a blackout](an-export-fails-after-a-blackout.md)
- [The records of 0.2.0 have no checksum](older-records-have-no-checksum.md)
- [What an unfinished upgrade still lacks](what-an-unfinished-upgrade-still-lacks.md)
- [A migration drops a program's setting](a-migration-drops-a-programs-setting.md)
- [An undo passes a line that has run](an-undo-passes-a-line-that-has-run.md)

### Machinery moves when it should not

- [A plain restore moves an actuator](a-plain-restore-moves-an-actuator.md)
- [A plain restore opens a valve](a-plain-restore-opens-a-valve.md)
- [A plain restore starts a pump](a-plain-restore-starts-a-pump.md)
- [An unfinished upgrade leaves a removed pump on](an-unfinished-upgrade-leaves-a-removed-pump-on.md)
- [A plain restore started a program's pump](a-plain-restore-starts-a-programs-pump.md)
- [A line from a backup opens a batch's feed](a-line-from-a-backup-opens-a-batchs-feed.md)
- [A line from a backup opens a limited feed](a-line-from-a-backup-opens-a-limited-feed.md)
- [A plain restore heats a held kettle](a-plain-restore-heats-a-held-kettle.md)
- [A plain restore lifts a valve's limit](a-plain-restore-lifts-a-valves-limit.md)
- [A restore keeps a later amount](a-restore-keeps-a-later-amount.md)
- [A backup lacks a damaged batch](a-backup-lacks-a-damaged-batch.md)
- [A restore starts a sequence that nobody ordered](a-restore-starts-a-sequence-that-nobody-ordered.md)
- [A migration's edit of a recipe keeps the old amount](a-migrations-edit-keeps-the-old-amount.md)
- [A restore lifts a stop, and does not say so](a-restore-lifts-a-stop-unsaid.md)
- [A restore stops every program of a large line](a-restore-stops-many-programs.md)

### An answer is wrong

- [A restore says more than it did](a-restore-says-more-than-it-did.md)
- [A backup to a device replaced the device, and succeeded](a-backup-replaced-a-device.md)
- [A restore writes the old unit](a-restore-writes-the-old-unit.md)
- [A survivor, or a remade line, is refused by its rack](a-survivor-is-refused-by-its-rack.md)
- [The old release's `upgrade finish` finished nothing, and succeeded](an-old-finish-says-done.md)
- [Finishing an upgrade crashes the line](finishing-an-upgrade-crashes-the-line.md)
- [A restored recipe's choice changes its meaning](a-restored-recipe-choice-changes-its-meaning.md)
- [A stopped line of release 0.2.0 could not be removed](a-safe-line-cannot-be-removed.md)
- [The last release refuses a new backup](the-last-release-refuses-a-new-backup.md)
- [A line that is made again is refused by its rack](a-remade-line-is-refused-by-its-rack.md)
- [A backup guessed from a name](a-backup-guesses-from-a-name.md)
- [A text that was mended before an upgrade blocked every revision](a-mended-watchdog-blocks-every-apply.md)
- [The last release's command made a line forget](an-old-command-undoes-a-cession.md)
- [An unfinished upgrade forgets a survivor's key](an-unfinished-upgrade-forgets-a-survivors-key.md)
- [A flood of alarms stood on until an upgrade was finished](an-unfinished-upgrade-keeps-a-flood-standing.md)
- [Dead meters blocked a removal during an upgrade](dead-meters-block-a-removal-during-an-upgrade.md)
- [The last release refused a new export](the-last-release-refuses-a-new-export.md)
- [A restore says that nothing differs](a-restore-says-that-nothing-differs.md)
- [A site's backup job became a node](a-backup-job-becomes-a-node.md)
- [A restored line repeats batch numbers](a-restored-line-repeats-batch-numbers.md)
- [A migrated line's file is never rewritten](a-migrated-lines-file-is-never-rewritten.md)
- [A restore checks too little, and says too little](a-restore-checks-too-little.md)
- [The migration's runbook leaves the line dead](the-migrations-runbook-leaves-the-line-dead.md)
- [The new program meets an old line](the-new-program-meets-an-old-line.md)

### Security, crashes and hangs

- [An upgrade was finished just after a copy had stopped](finish-passes-a-dead-node.md)

## Records

### Saved data is lost

- [A dose was recorded many times](a-dose-is-recorded-twice.md)
- [A flood of alarms lost its records](a-flood-of-alarms-loses-its-records.md)
- [A full disk dropped records, and nothing said so](a-full-disk-drops-records-unannounced.md)
- [A lone copy showed no records](a-lone-copy-shows-no-records.md)
- [A record showed a value that never was](a-record-shows-a-value-that-never-was.md)
- [A rename blanked a point's records](a-rename-blanks-a-points-records.md)
- [A dose that was repeated had no record](a-repeated-dose-is-never-recorded.md)
- [A restart hid records from the list](a-restart-hides-records-from-the-list.md)
- [A revision rewrote what a point was](a-revision-rewrites-what-a-point-was.md)
- [A setpoint that was never made was recorded](a-setpoint-that-was-never-made-is-recorded.md)
- [Recipes pushed records out before they were archived](recipes-push-records-out-unarchived.md)
- [Refused writes cost the next one its record](refused-writes-cost-the-next-its-record.md)
- [Replacing each copy erased the records](replacing-each-copy-erases-the-records.md)
- [A survivor that restarts forgets its system alarms](a-survivor-forgets-its-system-alarms.md)
- [Changes of alarms are dropped unsaid](alarms-are-dropped-unsaid.md)
- [A recipe's name hides interventions](a-recipes-name-hides-interventions.md)
- [A revision rewrote the alarm journal](a-revision-rewrites-the-alarm-journal.md)
- [An unsaved stop went unrecorded if its client did not wait](an-unsaved-stop-goes-unrecorded.md)
- [Long texts let a revision reword the journal](long-texts-reword-the-journal.md)
- [The last alarm takes a survivor's changes with it](the-last-alarm-takes-a-survivors-changes.md)
- [A survivor's records were lost in silence](a-survivors-records-are-lost-in-silence.md)

### An epoch falls, or output is late

- [A past clock error hides later outages](a-past-clock-error-hides-later-outages.md)
- [A past clock error hides the latest records](a-past-clock-error-hides-the-latest-records.md)

### An answer is wrong

- [The journal names other alarms after the file is edited](the-journal-names-other-alarms.md)
- [A bad sector in the records was never mended](a-bad-sector-in-the-records-is-never-mended.md)
- [A shelving named nobody](a-shelving-names-nobody.md)
- [A survivor's records gave false old values](a-survivors-records-give-false-old-values.md)
- [One flipped bit spread a false record](one-flipped-bit-spreads-a-false-record.md)
- [`baton records` did not say that a write had no majority](the-records-command-hides-a-missing-majority.md)
- [A blackout takes a burst's records](a-blackout-takes-a-bursts-records.md)
- [A handover's record died with its copy](a-handovers-record-dies-with-its-copy.md)
- [A program's writes erased a survivor's records](a-programs-writes-erase-a-survivors-records.md)
- [A repeated stop was recorded twice](a-repeated-stop-is-recorded-twice.md)
- [A second survivor overwrites the first one's alarms](a-second-survivor-overwrites-the-firsts-alarms.md)
- [A stale copy called its records complete](a-stale-copy-calls-its-records-complete.md)
- [A survivor overwrites its own changes of alarms](a-survivors-process-alarms-are-overwritten.md)
- [A survivor's system alarms vanished](a-survivors-system-alarms-vanish.md)
- [An election drops the unsaved changes of alarms](an-election-drops-unsaved-alarms.md)
- [An unsaved raising of an alarm is forgotten](an-unsaved-alarm-is-forgotten.md)
- [Changes of copies outran the records](changes-of-copies-outrun-the-records.md)
- [A blackout leaves no stop on record](a-blackout-leaves-no-stop-on-record.md)
- [A repeated switch was made and recorded twice](a-repeated-switch-is-made-twice.md)
- [A clock that is put right repeats an outage](a-clock-put-right-repeats-an-outage.md)
- [A survivor leaves no stop on record](a-survivor-leaves-no-stop-on-record.md)
- [A force's end was dated by the majority's return](a-forces-end-is-dated-by-the-majoritys-return.md)
- [A gateway's restart misdates a force's end](a-restarted-gateway-misdates-a-forces-end.md)
- [A slow clock misdates records](a-slow-clock-misdates-records.md)
- [An absent survivor's last change of an alarm is dated late](an-absent-survivors-alarm-is-dated-late.md)
- [An unknown journal was called empty](an-unknown-journal-is-called-empty.md)

### Security, crashes and hangs

- [A copy that is told to stop hangs, or leaves writes off the record](a-stopping-copy-hangs-or-leaves-no-record.md)

## History

### Saved data is lost

- [A file that is put back is ignored](a-file-that-is-put-back-is-ignored.md)
- [A history cannot mend from new machines](a-history-cannot-mend-from-new-machines.md)
- [A lender's damage becomes a hole](a-lenders-damage-becomes-a-hole.md)
- [A mended cut drops the oldest history](a-mended-cut-drops-the-oldest-history.md)
- [A mending history cuts its answer short](a-mending-history-cuts-its-answer-short.md)
- [A past clock error ends all history](a-past-clock-error-ends-all-history.md)
- [A past clock error hides true history](a-past-clock-error-hides-true-history.md)
- [A past clock error stops all mending](a-past-clock-error-stops-all-mending.md)
- [History gives old values the new unit](history-gives-old-values-the-new-unit.md)
- [History ignores a time's offset](history-ignores-a-times-offset.md)
- [One slow clock deletes the others' history](one-slow-clock-deletes-the-others-history.md)
- [Replacing each copy erases the history](replacing-each-copy-erases-the-history.md)

### An answer is wrong

- [A slow viewer takes the history from others](a-slow-viewer-takes-the-history-from-others.md)
- [A healed cut erased the only true readings](a-healed-cut-erases-the-only-true-readings.md)
- [A slow clock stopped a history over TLS](a-slow-clock-stops-a-history-over-tls.md)

### A test fails now and then

- [History names a trip before it is renumbered](history-names-a-trip-before-it-is-renumbered.md)
- [A paused history misdated a feed, and a hung disk went unreported](a-paused-history-misdates-a-feed.md)
- [A lone history cannot check its clock](a-lone-history-cannot-check-its-clock.md)
- [History forgot what a state was called](history-forgets-what-a-state-was-called.md)
- [A trend's test waits for one history, and the page asks another](a-trends-test-waits-for-one-history.md)

## OPC UA and Sparkplug

### Saved data is lost

- [An OPC UA write that was given up overwrites one that was saved later](abandoned-opc-ua-write-lands-later.md)
- [An OPC UA write that was given up at once overwrites one that was saved later](a-hasty-opc-ua-client-is-overwritten.md)
- [An OPC UA write that is set free while a newer one is being saved overwrites it](an-opc-ua-write-set-free-during-a-save.md)

### Machinery moves when it should not

- [A refused answer gives the last one again](a-refused-answer-gives-the-last-one-again.md)
- [A start goes on without its renamed amount](a-start-goes-on-without-its-renamed-amount.md)
- [A start with a lot passes its amount](a-start-with-a-lot-passes-its-amount.md)
- [A retried halt undoes the next write](a-retried-halt-undoes-the-next-write.md)
- [A row of OPC UA stops leaves pumps running](a-row-of-opc-ua-stops-leaves-pumps-running.md)
- [A healthy line drops OPC UA stops](a-healthy-line-drops-opc-ua-stops.md)
- [An OPC UA stop passed its start](an-opc-ua-stop-passes-its-start.md)
- [A row of OPC UA writes cost its stop](a-row-of-opc-ua-writes-costs-its-stop.md)
- [An OPC UA stop before a hang-up was dropped](a-stop-before-a-hang-up-is-dropped.md)
- [An OPC UA batch was saved in part](an-opc-ua-batch-is-saved-in-part.md)
- [An OPC UA button's press was dropped](an-opc-ua-button-is-dropped.md)

### An answer is wrong

- [A large subscription goes bad](a-large-subscription-goes-bad.md)
- [A heartbeat keeps a batch from starting](a-heartbeat-keeps-a-batch-from-starting.md)
- [A row of OPC UA setpoints times out](a-row-of-opc-ua-setpoints-times-out.md)
- [A copy with stale values had the best `ServiceLevel`, and no alarm](a-useless-copy-has-the-best-service-level.md)
- [`ServiceLevel` led clients away from a survivor](the-service-level-leads-away-from-a-survivor.md)
- [An adapter says that all is well while its clients get nothing](adapters-that-failed-in-silence.md)
- [After a hot failover an OPC UA client shows an old value as good](opc-ua-hot-failover-shows-an-old-value.md)
- [Shortening an OPC UA item's queue drops its newest value](shorter-opc-ua-queue-drops-the-newest.md)
- [An OPC UA item with sampling interval -1 sticks at a value that has gone](opc-ua-sampling-interval-minus-one-sticks.md)
- [An OPC UA client that falls behind loses changes for good](opc-ua-backlog-loses-changes.md)
- [A transferred OPC UA subscription goes deaf](transferred-opc-ua-subscription-goes-deaf.md)
- [After a broken connection an OPC UA client shows an old value as good](opc-ua-change-is-lost-with-its-connection.md)
- [The Sparkplug node goes on showing old values when its stream from the copy has stalled](sparkplug-watch-goes-silent.md)
- [A restarted Sparkplug adapter repeats its `bdSeq`](sparkplug-repeats-its-birth-number.md)
- [A point's range could not be subscribed to](a-range-cannot-be-subscribed-to.md)
- [A replaced machine never published to the broker](a-replaced-machine-loses-the-broker.md)
- [A revision hung up on every OPC UA client](a-revision-hangs-up-on-every-opc-ua-client.md)
- [A sixth copy's birth number overflowed](a-sixth-copys-birth-number-overflows.md)
- [FindServers ignored a forwarded port](find-servers-ignores-a-forwarded-port.md)
- [OPC UA refused a Float at a span's end](opc-ua-refuses-a-float-at-a-spans-end.md)
- [OPC UA took a write in the old unit](opc-ua-takes-a-write-in-the-old-unit.md)
- [Sparkplug sent new values in the old unit](sparkplug-sends-new-values-in-the-old-unit.md)
- [OPC UA strangers hold up a client that has signed in](opc-ua-strangers-leave-no-pause.md)
- [An OPC UA stop waited behind its token's reads](an-opc-ua-stop-waits-behind-reads.md)
- [Removing a point failed Sparkplug](removing-a-point-fails-sparkplug.md)
- [A dead address hid a sound broker](a-dead-address-hides-a-sound-broker.md)

### Security, crashes and hangs

- [A viewer's OPC UA reads get an operator's writes refused](opc-ua-viewer-crowds-out-writes.md)
- [A viewer takes every monitored item, or every session](opc-ua-viewer-takes-every-item.md)
- [One token passes for many users of an OPC UA server](one-token-passes-for-many-opc-ua-users.md)
- [An anonymous client's monitored items end the OPC UA adapter](anonymous-opc-ua-items-stop-the-server.md)
- [One browse path stops the OPC UA server](one-browse-path-stops-the-opc-ua-server.md)
- [An OPC UA client can grow its adapter until it restarts](opc-ua-client-grows-its-adapter.md)
- [Many tokens together overwhelm an OPC UA server](many-tokens-overwhelm-an-opc-ua-server.md)
- [The OPC UA server's RSA takes a time that depends on its secrets](opc-ua-rsa-is-not-constant-time.md)
- [Trusting one OPC UA client's certificate trusts a stranger's too](look-alike-certificate-is-trusted.md)
- [Adapters stayed down after a change to a site's own authority](a-sites-own-authority-stops-the-adapters.md)
- [A stop over OPC UA was dropped at a restarted copy](an-opc-ua-stop-is-dropped-at-a-restarted-copy.md)

## The console

### An answer is wrong

- [The console's plant page froze when a line stopped answering](plant-page-freezes-on-a-silent-line.md)
- [A revision wiped what an operator was typing](a-revision-wipes-an-operators-work.md)
- [The console showed a stopped motor as running](a-stopped-motor-is-shown-running.md)
- [Trends and their exports misstated the past](a-trend-misstates-the-past.md)
- [An alarm's old value was shown as live](an-alarms-old-value-is-shown-live.md)
- [Forces and bypasses went unmarked](forces-and-bypasses-go-unmarked.md)
- [The console hid values on small screens](the-console-hides-values-on-small-screens.md)
- [The console rounded values away](the-console-rounds-a-value-away.md)
- [The overview misstated whole lines](the-overview-misstates-a-line.md)
- [A console link leads to the dead network](a-console-link-leads-to-the-dead-network.md)
- [A silenced horn missed a worse alarm](a-silenced-horn-misses-a-worse-alarm.md)
- [The console hides that records are incomplete](the-console-hides-that-records-are-incomplete.md)
- [The console showed a copy that had been replaced, and not its replacement](the-console-shows-a-replaced-copy.md)
- [A faceplate said that nothing blocked a blocked motor](a-faceplate-says-nothing-blocks-a-blocked-motor.md)
- [A refused start forgot its unit, and six more faults of the console](a-refused-start-forgets-its-unit.md)
- [The console asks for an amount with no unit](the-console-asks-for-an-amount-with-no-unit.md)
- [A new formula wiped an old one, and a typed correction was dropped](a-new-formula-wipes-an-old-one.md)

## Status and commands

### Saved data is lost

- [A request that was given up takes effect when its client's path heals](a-held-up-request-lands-when-its-path-heals.md)
- [With most ceilings lost, the status advises reconnecting connected copies](status-advises-reconnecting-connected-copies.md)
- [A watch kept an older saved value](a-watch-keeps-an-older-saved-value.md)

### An epoch falls, or output is late

- [Status says that a starting gateway lacks copies that run](running-copies-were-called-missing.md)
- [A gateway's restart was shown as a takeover](a-gateways-restart-is-shown-as-a-takeover.md)
- [A refused handover outlasts its client](a-refused-handover-outlasts-its-client.md)

### An answer is wrong

- [Clients read English for what a request did](clients-read-english-for-what-a-request-did.md)
- [`baton up` overwrites a change of the manifest](up-overwrites-a-change-of-the-manifest.md)
- [A watcher that changes copies keeps an old value as good](a-watcher-keeps-an-old-value.md)
- [A stale copy said that no alarm stands](a-stale-copy-says-no-alarms.md)
- [A dead gateway's alarms were called good](a-dead-gateways-alarms-are-called-good.md)
- [A copy that was cut off counted no trip, and called that good](a-cut-off-copy-counts-no-trip.md)
- [Commands read a majority while a survivor drove](the-commands-look-past-a-survivor.md)
- [A watch froze a forced sensor's true reading](a-watch-freezes-a-forced-sensors-true-reading.md)
- [A line was `healthy` though no copy could record a change](healthy-without-a-record-of-changes.md)
- [A line was `degraded` just after `baton up` called it under control](degraded-just-after-up.md)
- [`--help` exited with 0 though it could not be written](help-that-was-not-written-succeeded.md)
- [A line was `healthy` though two gateways could not reach each other](healthy-with-gateways-cut-apart.md)
- [A line was `healthy` though long datagrams were lost, and its sensors were stale](healthy-without-long-datagrams.md)
- [A line was `healthy` though a blocked points port kept a copy from saving writes](healthy-with-a-points-port-blocked.md)
- [A line was `healthy` for 11 s after an idle disk failed, and for good if the disk was a gateway's](healthy-with-an-idle-disk-failed.md)
- [A line was `healthy` though a blocked lease port would have spoiled a takeover](healthy-with-a-lease-port-blocked.md)
- [A watch falls silent on a slow disk](a-watch-falls-silent-on-a-slow-disk.md)
- [A command that fails exits with 0 if its reader has gone](failure-exits-0-on-a-closed-pipe.md)
- [A line was `healthy` though a gateway did not hear a standby](healthy-with-a-standby-unheard.md)
- [A line was `healthy` though a copy lacked saved writes](healthy-with-a-stale-copy.md)
- [A line was `healthy` though its disks hung](healthy-when-disks-hung.md)
- [A line was `healthy` though its disks were full](healthy-when-nothing-could-be-saved.md)
- [A line was `healthy` with a copy cut off](healthy-with-a-copy-cut-off.md)
- [A line is `healthy` while a slow disk keeps a copy stale](healthy-beside-a-slow-disk.md)
- [The catalog's last point needed an engineer](the-catalogs-last-point-needed-an-engineer.md)
- [A copy named a replaced machine](a-copy-names-a-replaced-machine.md)
- [A copy's own alarms stood only at that copy](a-failed-disk-raises-no-alarm.md)
- [A gateway with a full disk was called silent](a-full-gateway-is-called-silent.md)
- [A gateway's crash fired no alert](a-gateways-crash-fires-no-alert.md)
- [A moved sensor froze in a watch](a-moved-sensor-freezes-in-a-watch.md)
- [A needed holder is called needless](a-needed-holder-is-called-needless.md)
- [A typed number was saved in another unit](a-typed-number-is-saved-in-another-unit.md)
- [`monitor` failed after a second line was added](an-added-line-cannot-be-watched.md)
- [`baton get` showed a small value as zero](get-shows-a-small-value-as-zero.md)
- [`baton watch` called a lost line good](watch-calls-a-lost-line-good.md)
- [`baton watch` kept the catalog of its start](watch-keeps-the-catalog-of-its-start.md)
- [A stop in chunks got 429](a-chunked-stop-gets-429.md)
- [A half-dead network is called sound](a-half-dead-network-is-called-sound.md)
- [A paused copy obeys a handover after its deadline](a-paused-copy-obeys-a-late-handover.md)
- [A rollback froze a watch](a-rollback-freezes-a-watch.md)
- [A drain missed a line that had another name for the machine](a-drain-misses-a-line-with-another-name-for-the-machine.md)

### Security, crashes and hangs

- [`baton up` dies of its output](up-dies-of-its-output.md)
- [`baton up` hangs while nobody reads its output](up-hangs-on-its-output.md)
- [A node or an adapter cannot end while nobody reads its diagnostics](sigterm-hangs-on-stalled-diagnostics.md)
- [`baton up --respawn` gives a node up after one failed start](up-gives-up-respawning.md)
- [systemd does not hear a contained node](systemd-does-not-hear-a-contained-node.md)

## Access and keys

### Saved data is lost

- [A reseed that a thief made up outranks a later one](a-thiefs-reseed-outranks-a-later-one.md)

### An answer is wrong

- [A copy that had missed a revocation was called down](a-copy-that-missed-a-revocation-is-called-down.md)
- [A unit is sent raw to the terminal](a-unit-is-sent-raw-to-the-terminal.md)
- [A directory from before its own token was revoked was shut out](a-restored-directory-is-shut-out.md)
- [A revocation on a stopped line was lost](a-revocation-on-a-stopped-line-is-lost.md)
- [A directory whose token was revoked got false advice](a-distant-restored-directory-is-shut-out.md)
- [A revocation without the plant's key was undone](a-keyless-revocation-is-undone.md)
- [Any user of a host could read the recipes](any-user-can-read-the-recipes.md)

### Security, crashes and hangs

- [A stolen key lifts counters and log positions for good](a-stolen-key-lifts-counters-and-positions-for-good.md)
- [A used link to the console worked again on a replaced host](used-link-after-replacement.md)
- [One line's host learned a token that opened every line](one-host-opens-every-line.md)
- [A token that a stolen host has seen still works after a rotation](a-whole-token-outlasts-a-rotation.md)
- [Browsers and other programs trust a stolen certificate after a rotation](an-old-certificate-outlasts-a-rotation.md)
- [A rotation replaced the authority unasked, or shut out an older plant's clients](a-rotation-shuts-clients-out.md)
- [A command that was cut short left the next ones without a token](a-cut-short-command-loses-its-token.md)
- [An old disk's adapter token read recipes after a rotation](rotation-leaves-the-adapters-token.md)
- [Rotating a plant's only line replaced the arbiter's key unasked](rotating-one-line-replaces-the-arbiter.md)
- [A rotation reported new keys, and left the old ones](rotation-keeps-a-stolen-key.md)
- [A token was called revoked, and still worked at one copy](revocation-misses-a-host.md)
- [A change to one token gave every other its shares anew](token-change-resets-every-share.md)
- [A viewer kept every new client out](viewer-shuts-the-door.md)
- [A revoked token's watch went on](revoked-watch-goes-on.md)
- [Hosts that were off kept a copy from the living](dead-hosts-fill-send-buffer.md)
- [One recorded greeting, repeated, passed the flood filter](replayed-greeting-flood.md)
- [A made-up answer to a write's query ends a copy](a-made-up-answer-ends-a-copy.md)
- [Connections with no token stopped a line](tls-strangers-stop-the-line.md)
- [A disk that was full for a second brought a revoked token back](a-briefly-full-disk-revives-a-revoked-token.md)
- [A token for a plant's only line opened the next line too](a-lines-token-opens-a-later-line.md)
- [A new token brought a revoked one back](a-new-token-revives-a-revoked-one.md)
- [No rotation worked after a machine had been replaced](a-replaced-machine-blocks-every-rotation.md)
- [A restored directory undid a rotation](a-restored-directory-undoes-a-rotation.md)
- [An added copy took a revoked token](an-added-copy-takes-a-revoked-token.md)
- [A rotation from an older directory cut off a node](a-rotation-from-an-older-directory-stops-a-gateway.md)
- [A removed copy's token read on](a-removed-copys-token-reads-on.md)
- [Lost disks revived a revoked token](lost-disks-revive-a-revoked-token.md)
- [Adding a copy under TLS took every history down](adding-a-copy-takes-every-history-down.md)
- [A stolen TLS key stayed in use](a-stolen-tls-key-stays-in-use.md)
- [A viewer's searches locked an operator out](a-viewers-searches-lock-an-operator-out.md)
- [An old token for one line opens a later one](an-old-lines-token-opens-a-later-line.md)
- [A read-only folder refuses every token](a-read-only-folder-refuses-every-token.md)
- [With TLS, an overload keeps itself going](tls-keeps-an-overload-going.md)

## Tests, the simulator and the audit

### An answer is wrong

- [The audit passes a breach in records that it was given](the-audit-reads-the-lesser-of-two-files.md)
- [The audit passed a plant without one gateway's log, or without a part of one](the-audit-passed-without-a-log.md)
- [The audit left out a log that was a symbolic link](the-audit-skipped-a-linked-log.md)
- [By the wall clock, the audit passed two holders at once](the-audit-mixed-two-clocks.md)
- [The audit passed a line whose output had stopped for good](the-audit-missed-the-last-gap.md)
- [The audit passes a done that the log has overruled](the-audit-passes-an-overruled-done.md)
- [The audit excuses gaps in which output was owed](the-audit-excuses-gaps-that-are-owed.md)
- [The judges excuse the whole rest of a run](the-judges-excuse-the-rest-of-a-run.md)
- [The guides promise shorter gaps than were seen](the-guides-promise-shorter-gaps.md)
- [The audit misorders a replaced gateway](an-audit-misorders-a-replaced-gateway.md)
- [The audit passes a dark pair](an-audit-passes-a-dark-pair.md)
- [The audit passes a truncated log](an-audit-passes-a-truncated-log.md)
- [The audit passes an emptied log](an-audit-passes-an-emptied-log.md)
- [The audit passes a dark pair whose writer was killed](an-audit-passes-a-pair-whose-writer-was-killed.md)
- [Fixes loosened their checks](fixes-loosened-their-checks.md)
- [The audit accused a change of unit](the-audit-accuses-a-change-of-unit.md)
- [The audit asked for output from lapsed settings](the-audit-asks-for-output-from-lapsed-settings.md)

### Security, crashes and hangs

- [Four storms on paired lines](four-storms-on-paired-lines.md)
- [What a strict judge found in pairs, and why a flapping link slowed a switch](what-a-strict-judge-found-in-pairs.md)
- [What six whole draws found](what-six-whole-draws-found.md)
- [Fourteen storms of fifty thousand](fourteen-storms-of-fifty-thousand.md)

### A test fails now and then

- [Breaches that the checks would have passed](gaps-in-the-checks.md)
- [The simulator's devices had no clocks](devices-that-keep-time.md)
- [The console's takeover test skipped a handover](the-consoles-takeover-test-skipped-a-handover.md)
- [The test of a dead gateway's pump fails on a slow disk](pump-test-fails-on-a-slow-disk.md)
- [A test of OPC UA strangers fails on a busy host](an-opc-ua-test-fails-on-a-busy-host.md)
- [The simulator's judge raises false alarms](the-judge-raises-false-alarms.md)
- [Stories of bad networks pass by luck](two-stories-pass-by-luck.md)
- [A browser test's route misses a page that has a service worker](a-route-misses-a-page-with-a-worker.md)
- [More stories pass by luck](more-stories-pass-by-luck.md)
- [Five storms of thirty thousand, still open](five-storms-of-thirty-thousand.md)
- [The audit held a survivor to what it had lost with its disk](the-audit-remembers-what-a-disk-lost.md)
- [A drill of the unreleased work failed on a congested network](a-congested-network-stopped-a-switch.md)
- [A test that counts cycles fails on a gateway's note that it is waiting](a-test-of-lost-cycles-fails-on-a-late-one.md)
- [The test of clock offsets fails if the wall clock is stepped](a-test-of-clock-offsets-meets-a-step.md)
- [A guide fails the last minute of the tests](a-guide-fails-the-last-minute-of-the-tests.md)
- [The judge takes steps that missed the valve for a bump](the-judge-takes-missed-steps-for-a-bump.md)
- [A browser test outran its own search](a-browser-test-outran-its-search.md)
- [The storms never drew seven hazards](the-storms-never-drew-seven-hazards.md)
- [A test counted the line's own entries as writes](a-test-counts-the-lines-own-entries-as-writes.md)
- [Two mixed storms with pairs](two-mixed-storms-with-pairs.md)
- [A test of the console takes an old alarm for its own](a-console-test-takes-an-old-alarm-for-its-own.md)
- [A test of the units' sandbox blames a node for glibc](a-sandbox-test-blames-a-node-for-glibc.md)
- [A test of a migration asks two copies](a-test-of-a-migration-asks-two-copies.md)
- [Tests read half of a package](a-test-reads-half-a-package.md)
- [A search with every hazard](a-search-with-every-hazard.md)
- [The benchmark gave a guest another line's address](a-guest-had-another-lines-address.md)
- [The audit assumed the usual age of settings](the-audit-assumes-the-usual-age-of-settings.md)
- [The benchmark counted a line's way home as a needless takeover](the-benchmark-counted-a-way-home.md)
- [A test revises under a lost survivor's value](a-test-revises-under-a-lost-survivors-value.md)
- [Three set-ups race on a busy host](three-set-ups-race-on-a-busy-host.md)
- [A loop's test looks before the takeover](a-loops-test-looks-before-the-takeover.md)
- [A test killed a survivor before its record was written](a-test-kills-a-survivor-before-its-record.md)
- [A test of the migration takes three histories for one](a-test-takes-three-histories-for-one.md)
- [Tests that failed on a crowded host](tests-that-failed-on-a-crowded-host.md)
