# An epoch falls when everybody who knew of a token has forgotten it

**Showed.** In simulation, a survivor and a line's only gateway both came back from images, and the gateway obeyed a lower epoch than the token's. So it did when a whole majority's clocks had stood still through the token.

**Cause.** A starting gateway relied on somebody's memory of the token, or on the copies' clocks.

**Fix.** [Eras](a-lone-gateway-stays-dark-when-its-holder-dies-too.md) rely on neither, and close both for a token that stays in an era, with the two exceptions below. A token that reseeds, leaves a gateway out, or is for a gateway that has just started, still opens a generation.
Against those, a gateway goes by eras only with evidence that its disk is no image. An image of a whole disk needs a reboot, and whatever puts a file back changes its inode or its time of change.
So each write of the `fence` is followed by an unsynced `fence.seal`, which names the boot and both of those. A gateway whose seal does not fit, or whose directory was renamed into place, waits for most gateways, every copy or the arbiter. The fence that it then saves is sealed again.
It does not take a majority's word that its restart was too quick for a token, since no machine reboots in a second. That closes the case of the clocks that stood still.

**Tried.** At first a gateway trusted its disk unless it saw a sign of a backup. An image of a whole disk leaves none, so a run that had waited before eras let its epoch fall.
Then a gateway in doubt still took a frozen majority's word for its last state, and a story showed it going on from before the token.

**What no design can close.** Take a gateway that has just started from one image, and that hears either a majority alone, or a survivor and the arbiter. The majority would drive it in some epoch *m*, and the survivor in *t*.
In one run the majority drives, the gateway goes back to the image, and the survivor drives. In the other they come in the other order. Neither side can tell whether it came first, so *m* and *t* are the same in both runs, and one run falls.
To wait is no way out. Each side sees exactly what it sees when there was no image and no other side: a restart beside a dead copy, or a token after a blackout. Output is promised in both.

So a gateway that cannot tell must either wait where output is promised, or risk a fall. After a reboot it waits (`a-gateway-stays-dark-beside-a-dead-copy`).
Within one boot it goes on, so a snapshot of its volume that is mounted with no reboot still passes (`a-snapshot-hides-a-token`). So does the original directory, if it was set aside and brought back by renaming one above it. Evidence kept off the volume, as in `/run`, could close those, and was not built.

A line's only gateway that was restored still takes the word of a copy whose own image was found old. Eras make that safe for every token but one that opened a generation, or whose era was only fenced (`a-token-is-forgotten-by-all`).
To refuse it would keep a line dark, with every node up, whenever one machine with a copy and the gateway is restored from its backup. See `so_it_does_if_the_gateways_files_were_restored_with_the_copy`.

**Two gaps in eras,** for which no fix has been tried. Gateways that trust their disks take most gateways' word and open no era, so snapshots of most of them hide any token.
And a starting copy backs a claim without promising it. If that claim opens an era and is cut short once it has fenced, a majority may never have heard of the era, and a token in it is no safer than one that opens a generation.

**Test.** `an_image_of_a_whole_disk_hides_no_token_for_a_gateway_that_had_just_started`; `nor_can_a_whole_majority_whose_clocks_stood_still`; `a_reboot_and_each_way_of_putting_files_back_break_it`; `beside_a_dead_machine_only_a_gateway_that_was_rebooted_or_restored_needs_the_arbiter`.
Expected to fail: `so_it_does_after_a_reboot`; `nor_does_a_snapshot_that_is_mounted_with_no_reboot`; `nor_does_control_go_on_unannounced_from_before_the_token`; `nor_do_images_of_both_the_gateway_and_the_survivor`;
`two_gateways_on_images_do_not_confirm_each_other`; `nor_do_two_on_snapshots`; `a_snapshot_hides_no_token_in_an_era_that_has_only_been_fenced`.

**Cost.** A reboot beside a dead copy waits, as it did before eras, and now also if it takes under a second. So does the next start after a `chown`, an upgrade, or a kill in the instant between a write of the fence and its seal.
A rebooted gateway needs a majority to answer even when its siblings do, and opens an era unless every copy has heard it at work. The `fence` keeps its format.

**That is a step back from a12e9b08** in two places: the quick reboot, and the reboot out of most copies' reach. The first rested on clocks that may have stood still, and the second on siblings that may be images too. We chose a wait that says why over an epoch that falls.
Five stories that passed there with a power cut now pass only with a restart of the process. With the power cut they are expected to fail: `so_is_one_that_reboots_at_once`; `nor_one_that_has_rebooted`; `only_the_blank_one_waits_after_a_reboot_too`; `nor_does_that_of_its_life_before_a_reboot`; `nor_does_a_fence_from_before_its_reboot`.
So is `and_one_that_reboots_as_its_holder_dies`, which failed there too. The audit owes no output in these cases, so only those stories hold them.
