# Promises that were weakened

Releases 0.2.0 and 0.3.0 each took back part of what earlier guides had promised. A weaker promise is no fix, so each is to be restored or explained. This is where they stand, shortly before 0.4.0.

**It is a model's reading.** The reader wrote none of the code or the guides. It compared each promise with today's guides, found the tests, and ran those that are named here. It read most of them only by name, and by the journal's word on them.
A name with dashes is a row of [the limits](../../docs/limits.md) or [the known issues](../../docs/known-issues.md).

## Restored

| The promise | How it was lost | The test today |
|---|---|---|
| A saved write stays, and control takes it | Control undid one for the sake of an earlier halt | `a_write_that_is_saved_after_an_unsaved_halt_is_kept_however_late_the_holder_hears`. It is kept, but may move nothing until it is repeated: `an-unsaved-stop-outlasts-a-saved-write` |
| A stop is obeyed | A paused majority's older write could lift it | `an_earlier_start_does_not_undo_an_unsaved_stop`, `a_hidden_majority_saves_every_write_and_none_lifts_a_survivors_halt` |
| A majority can save any write | One that might lift a halt was refused while a gateway and a copy were away | `a_write_that_could_lift_a_halt_is_saved_while_its_gateway_and_a_copy_are_away` |
| No valve returns to an older setting | A survivor's values lapsed 6 s after it died | `a_valve_stays_where_a_survivor_has_put_it_while_that_copy_is_away` |
| A point's version only rises | It fell when a sensor was made a written point | `no_revision_makes_a_sensor_a_written_point_even_by_way_of_its_removal`. The edit is refused |
| One order gives one start | A pair's new writer wrote a doubtful start again | `whenever_the_writer_is_lost_a_start_is_made_once_or_raises_a_trip_and_nothing_stops_the_motor`. The price is a trip in doubt |
| One client's writes act in order | Over OPC UA, a stop could pass its start | `a_stop_is_not_overwritten_by_the_start_that_was_sent_before_it` |
| A takeover disturbs no loop | A long one restarted the loops of a device with one connection | `the_first_step_after_a_long_takeover_has_the_rack_with_one_connection` |
| A lone gateway makes its devices safe | It took a device's own counting for a rival, and kept away | `a_device_that_counts_its_own_heartbeat_and_undoes_writes_is_brought_to_rest` |
| A phase's actuator is safe while the phase is not at work | A hold reset a point, which could open a valve, and left a program's valves open | `only_through_hold_keeps_anything_going_in_a_hold_and_nothing_outlasts_an_abort`, `a_hold_keeps_the_limit_by_which_a_calculation_opens_a_valve` |
| A step moves nothing before its start is saved | A starting step ran its logic for a hold or a stop | `starting_writes_a_plain_point_at_once_and_gives_its_orders_when_the_work_begins`. Only `Running` gives orders, and a stop ends a step without running it. No test was found that holds a step just then |
| A batch's order can be repeated | A repeated start got past its abort | `an_abort_counts_for_a_repeated_start_that_was_on_its_way` |
| A force outlasts a takeover | A holder with an old log dropped it | `a_force_goes_on_under_a_new_holder_whose_log_has_yet_to_show_it` |
| A revision cuts no dose and costs no cycle | A pair's new rack could do both | `a_dead_new_rack_cuts_no_dose_on_its_neighbour_however_many_connections_it_takes`, `revisions_and_a_rollback_lose_no_cycle_and_no_write_with_pairs_and_devices` |

## Still weaker, for a reason

| The promise | Today | Why |
|---|---|---|
| A gateway's epochs only rise | A token's can be lower: `a-token-can-be-below-a-forgotten-era`, `a-power-cut-outruns-a-new-era`. So can any, after `a-running-gateways-memory-goes-back` | [No node in reach remembers the higher one](../bugs/a-token-can-be-below-a-forgotten-era.md), and [to wait for a hung disk would stop the line](a-new-era-is-saved-first.md). Two copies still never drive at once |
| Nothing moves after its lease | A pair's replaced writer may close its own dose for two leases: `a_dismissed_writer_closes_its_own_dose_but_only_within_its_limit` | It only shuts a valve that it opened. The other choice is an overdose |
| A pair's gateways never overlap | `a-paused-writer-obeys-an-old-command` | [A machine that is paused with its clock sees no time pass](../bugs/a-paused-writer-obeys-an-old-command.md). Only the device can refuse it, and `turn` lets it |
| After 3 s without commands, a gateway gives the safe state | Behind a pair, only the device's watchdog does. So it is for an unconfirmed gateway that cannot read its heartbeat | [Its partner](gateways-in-pairs.md) or [successor](a-gateway-keeps-silent.md) may be driving, and a safe value would be a second writer's |
| Control keeps its state while the holder or the gateway runs | `a-pair-forgets-needlessly`, `restarted-gateways-lose-a-living-state`, and [the cases in the guide](../../docs/promises.md#when-control-loses-its-memory) | [A state that cannot be proved the latest is not used](doubt-what-is-not-proven.md), and an alarm says so |
| A survivor's write replaces all that was saved before its token | Only what it had seen, or what a gateway shows that its lost disk had: `a_survivors_write_replaces_one_that_it_has_lost_if_a_gateway_remembers_how_far_its_disk_had_come` | A write that it missed looks like one that a hidden majority saved later, and a saved write must not be lost |
| Nobody sees part of a multi-point write | A reseed no longer saves a part: `a_reseed_keeps_a_missed_batch_whole_or_not_at_all`. A survivor still shows one: `a-survivor-shows-half-a-batch` | [The rest is on no running node](../bugs/a-survivor-shows-half-a-batch.md), and to hide the part would hide what control uses |
| A write that its client gave up cannot win | Only with a deadline or a condition: `an-undated-http-change-lands-late` | A late request looks like a new one. To demand a deadline would shut out plain clients. Baton's own send one |
| Any majority saves writes | It must be in sync, and a restart pauses writes for an election: `a-copy-that-is-out-of-sync-replaces-no-other` | [Otherwise one old disk could lose a saved write](a-machine-may-stay-dead.md#what-no-design-removes) |
| A write that got 503 stays away | `a-failed-write-can-land-late`, `a-write-outlasts-its-failed-sync` | To the copy that has it, [it looks like a saved one](../bugs/what-no-design-can-save.md) |
| A revoked token stops within a second | Not at a copy that was away, until another sends it the list. The command fails until every copy confirms: `a_revocation_is_confirmed_only_once_every_disk_has_it_and_a_disk_is_tried_again` | [Tokens need no majority](tokens-travel-signed.md), so that people can sign in to a lone survivor |
| A line is `healthy` seconds after a copy's return | Not until it has the records and the history, which can take hours: `a_healthy_line_has_its_past_at_a_new_history_and_one_that_is_alone_says_what_it_lacks` | `healthy` means that the next machine may go. The copy serves and votes long before |
| Any write that sets an interlock is a halt | Not of a point inside an expression, whose brief pulse may be missed too. The file must say `stops = false`: `interlocks_that_disagree_or_have_a_point_in_an_expression_are_refused_with_the_edit` | [The file defines a stop](the-file-defines-a-stop.md), since a copy cannot tell what an expression will make of a value. Two bugs were closed by this refusal, and not mended |
| No repeat undoes a later write | `a-repeated-stop-passes-for-the-first`. A holder that is cut off from the log also knows only the last 64 saved stops: `a-cut-off-holder-forgets-old-stops` | In doubt machinery stops. [The 64](../bugs/a-cut-off-holder-repeats-a-stop.md) keep a takeover's state small. No guide stated them, and one now does |
| A switch is safe to repeat | Only under a key: `a_switch_that_may_have_been_made_is_never_repeated_without_a_key_to_know_it_by` | Without one, a repeat looks like a new order |
| A node that was away takes up the newest revision | It must know one of the copies: `a_gateway_that_is_away_keeps_one_copy_that_it_knows` | It has nobody else to ask. Removing the last such copy takes `--isolated` |
| A node that has left touches no device | If it reaches nobody, it may bring outputs to rest: `a-replaced-gateway-hears-nobody` | [It cannot know that it has left](a-gateway-keeps-silent.md#what-remains), and silence could leave a pump running |
| An upgrade stops nothing, and can be taken back | The step to 0.4.0 stops each line, and can be undone only until it has run | [One stop](one-stop-for-one-protocol.md) did away with the twelve bugs of an unfinished upgrade. The promise holds again from 0.4.0 on, by `scripts/check-upgrade`, which this reader did not run |
| A resume adds only what is lacking | A timed dose in doubt asks a person how much was fed: `a_timed_dose_asks_after_a_blackout_how_long_it_has_fed_and_then_gives_the_rest`. An `on` phase assumes the least | No node knows how long a valve stayed open in a blackout. What is still wrong is below |

## Still weaker, because of open bugs

These have causes, but no reason to stay. The known issues have their present state.
Since this reading, the late switch, `two-answers-lengthen-a-later-feed` and the loss without a `gap` were fixed, and a late handover became `a-paused-machine-obeys-a-late-handover`. At the release, four entries have no test.

| The promise | What still breaks it |
|---|---|
| Output is back within 2 s | `a-change-of-copies-cannot-go-back`, `a-starting-copy-backs-a-claimant-late`, `a-burst-fills-a-deep-queue` and `rare-storms-are-late`. A very large line took 2.3 s in 0.2.0, and has not been measured since |
| One gateway's trouble costs the others nothing | A sound one now loses no cycle: `a_gateways_reboot_on_any_disk_beside_a_dead_copy_costs_its_sibling_no_cycle`. A slow one does: `a-gateways-restart-can-delay-the-others`. So does `a-change-of-partners-pauses-a-section` |
| A restarted gateway is driven within 2 s | Each other gateway that fails meanwhile can add 1.5 s. Presumably the start's election must wait out the lease there, but no entry was found that argues it |
| Writes within a copy's limits are saved | `a-burst-of-large-recipes-times-out` |
| A late handover or switch is never made | One that waited at a paused copy is now refused: `a_handover_that_has_waited_in_a_paused_copys_socket_is_not_made_after_its_deadline`. Since this reading, [a switch lapses too](../bugs/a-paused-copy-obeys-a-late-handover.md#the-switch). What is left is `a-paused-machine-obeys-a-late-handover` |
| A dose gives the right amount | All of 0.3.0's bugs have left the list. A test was found for each but `a-large-phase-repeats-more-of-a-dose`, whose phase may now have no `clock`. `two-answers-lengthen-a-later-feed` and some faults with no test came since |
| Records and alarms outlast blackouts and floods | Ten of 0.3.0's eleven bugs have left the list, as in `a_flood_keeps_its_records_though_every_copy_dies_before_it_has_archived_them`. The other is the limit `a-history-that-starts-alone-has-one-clock`. A blackout can lose the last moment, with a `gap`, and there is `an-unsaved-alarm-is-forgotten`. One loss without a `gap` had no test |
| Each open bug has a test that fails | At this reading 13 had one, and 22 had none. The releases before had five and eight without |

## Rightly gone

| The promise | In its place |
|---|---|
| A waiting gateway is driven once a person admits it | None waits: [it takes a floor](floors.md) from a majority |
| A backup has the saved values, even at a survivor | It refuses without a majority, and `baton export` says what its file is |
| An order from before a saved stop is visibly taken back | It gets 409, and is never saved |
| A change of logic stops its line only briefly | It stops nothing. A change of timing and the migration still do |
| With `restart = "provisional"`, a bare majority resumes after a blackout | The setting is refused, since it could lose saved writes |
