# An epoch falls when everybody who knew of a token has forgotten it

*Replaced by [floors](../decisions/floors.md).*

**Showed.** In simulation, a survivor and a line's only gateway both came back from images, and the gateway obeyed a lower epoch than the token's. So it did when a whole majority's clocks had stood still through the token.

**Cause.** A starting gateway relied on somebody's memory of the token, or on the copies' clocks.

**Fix.** [Eras](a-lone-gateway-stays-dark-when-its-holder-dies-too.md) rely on neither, and close both for a token that stays in an era, with the exceptions below. A token that reseeds, leaves a gateway out, or is for a gateway that has just started, still opens a generation.
Against those, a gateway goes by eras only with evidence that its disk is no image. An image of a whole disk needs a reboot, and whatever puts a file back changes its inode or its time of change.
So each write of the `fence` is followed by an unsynced `fence.seal`, which names the boot and both of those. A gateway whose seal does not fit, or whose directory was renamed into place, waits for most gateways, every copy or the arbiter. The fence that it then saves is sealed again.
It does not take a majority's word that its restart was too quick for a token, since no machine reboots in a second. That closes the case of the clocks that stood still.

Four gaps were closed later:

- A snapshot of a volume brings its seal along. So each fence is also written, unsynced, to the run directory, and a gateway starts from the higher of the two. That copy holds an epoch and not a seal, so that a missing or stale one can keep nobody dark.
- Gateways that all doubted their disks confirmed each other. Now one must be sure, unless every copy answers, or a majority heard the gateway obey too lately for a token. A starting copy answers from its ceiling: at first it did not, and a blackout ended only when the slowest copy had caught up.
- A rebooted gateway that reached few copies stayed dark. Siblings that are at work are no images, so if they make most of the gateways it needs no copy's answer.
- A starting copy backs a claim without promising it, so an era that had only been fenced could be unknown to a majority. That copy now names the claim to starting gateways.

**Tried.** At first a gateway trusted its disk unless it saw a sign of a backup. An image of a whole disk leaves none, so a run that had waited before eras let its epoch fall.
Then a gateway in doubt still took a frozen majority's word for its last state, and a story showed it going on from before the token.

**What no design can close.** Take a gateway that has just started from one image, and that hears either a majority alone, or a survivor and the arbiter. The majority would drive it in some epoch *m*, and the survivor in *t*.
In one run the majority drives, the gateway goes back to the image, and the survivor drives. In the other they come in the other order. Neither side can tell whether it came first, so *m* and *t* are the same in both runs, and one run falls.
To wait is no way out. Each side sees exactly what it sees when there was no image and no other side: a restart beside a dead copy, or a token after a blackout. Output is promised in both.

So a gateway that cannot tell must either wait where output is promised, or risk a fall. After a reboot it waits (`a-gateway-stays-dark-beside-a-dead-copy`).
Within one boot it goes on, so a snapshot of its whole machine, with the memory and the run directory, still passes (`a-snapshot-hides-a-token`). Every byte that it can read is then as after a plain restart, and `nor_does_a_snapshot_of_the_whole_machine_with_its_memory` tells both histories.
Likewise images of the survivor and the gateways together look like a blackout, after which every node is back and output is promised.

A line's only gateway that was restored still takes the word of a copy whose own image was found old. Eras make that safe for every token but one that opened a generation, or whose era was only fenced (`a-token-is-forgotten-by-all`).
To refuse it would keep a line dark, with every node up, whenever one machine with a copy and the gateway is restored from its backup. See `a_line_with_one_gateway_comes_back_unaided_if_the_gateways_files_were_restored_with_a_copy`.

**Also tried.** Gateways that trust their disks take most gateways' word and open no era, so snapshots of most of their machines hide any token. We built a gateway that takes the word only of siblings at work, and otherwise asks a majority.
That mended `nor_do_two_on_snapshots`, but kept sound gateways dark that reach only their holder, in `epochs_go_on_rising_after_a_blackout` and three more stories. And a snapshot of a gateway that is running makes no start at all, so no rule for starts can close the case.

We also built the wait of gateways that all doubt their disks with no exception for a quick restart. It broke `gateways_that_all_restart_beside_a_dead_holder_are_driven_soon_after_their_silence` and two more stories that owe output in 2 s. With the exception, a majority whose clocks stood still can be misled by two images.

**One gap in eras remains.** A backer that restarts again, and learns the epoch from the gateways before the claim's fence reaches them, has forgotten that claim.
It adds nothing to what a token that opens a generation allows: it too needs a snapshot of a whole machine, or images of both the survivor and the gateway.
Such a copy cannot tell that restart from one with no claim on its way, and the only bound that it has is its ceiling. We built a copy that then names its ceiling to starting gateways, which mended `nor_if_the_backer_restarts_while_that_fence_is_on_its_way`.
But the next gateway to start, however much later, then needs an epoch above the ceilings, and stays dark until most copies' disks have synced. That broke the 2 s after plain restarts (`a_copy_that_started_on_the_gateways_word_makes_no_later_start_wait_for_a_disk`), and the same snapshot would still hide a token that opens a generation, so we took it out.
To sync each claim that opens an era would put the same wait into that takeover. A claim that names the gateway's clock, so that its fence expires, was not built: it would change what every takeover signs.

**Test.** `an_image_of_a_whole_disk_hides_no_token_for_a_gateway_that_had_just_started`; `nor_can_a_whole_majority_whose_clocks_stood_still`; `a_reboot_and_each_way_of_putting_files_back_break_it`; `beside_a_dead_machine_only_a_gateway_that_was_rebooted_or_restored_needs_the_arbiter`.
`a_snapshot_that_leaves_the_seal_intact_does_not_lower_the_fence`; `no_epoch_falls_though_the_survivor_and_every_gateway_are_put_back_with_no_reboot`; `two_gateways_on_images_do_not_confirm_each_other`; `their_wait_ends_when_the_copy_returns_or_is_replaced_or_either_is_admitted`; `gateways_that_reboot_together_beside_a_dead_copy_say_what_ends_their_wait`; `a_snapshot_hides_no_token_in_an_era_that_has_only_been_fenced`; `the_clock_of_a_gateways_life_before_a_reboot_shortens_no_promise`.
Expected to fail: `so_it_does_after_a_reboot`; `nor_does_a_snapshot_of_the_whole_machine_with_its_memory`; `nor_does_it_on_a_snapshot_of_the_whole_machine`; `nor_do_images_of_both_the_gateway_and_the_survivor`;
`nor_do_two_images_mislead_a_majority_whose_clocks_stood_still`; `nor_do_two_on_snapshots`; `nor_if_the_backer_restarts_while_that_fence_is_on_its_way`.

**Cost.** A reboot beside a dead copy waits, as it did before eras, and now also if it takes under a second. So does the next start after a `chown`, an upgrade, or a kill in the instant between a write of the fence and its seal.
Gateways that reboot together beside a dead copy wait too, since that looks just like images after a token. A rebooted gateway that hears a majority opens an era, unless every copy has heard it at work. The `fence` keeps its format.

**That is a step back from a12e9b08** in two places: the quick reboot, and the reboot of all the gateways beside a dead copy. The first rested on clocks that may have stood still, and the second on siblings that may be images too. We chose a wait that says why over an epoch that falls.
Five stories that once passed with a power cut now pass only with a restart of the process. With the power cut they are expected to fail: `so_is_one_that_reboots_at_once`; `nor_one_that_has_rebooted`; `only_the_blank_one_waits_after_a_reboot_too`; `so_it_does_when_both_have_rebooted`; `a_gateway_obeys_no_token_that_a_blackout_could_make_it_forget`.
So are `two_gateways_that_reboot_beside_a_dead_copy_are_driven_if_there_was_no_token`, and `and_one_that_reboots_as_its_holder_dies`, which failed there too. The audit owes no output in these cases, so only those stories hold them.
