# An epoch falls when everybody who knew of a token has forgotten it

**Showed.** In simulation, a survivor and a line's only gateway both came back from images, and the gateway obeyed a lower epoch than the token's. So it did when a whole majority's clocks had stood still through the token.

**Cause.** A starting gateway relied on somebody's memory of the token, or on the copies' clocks.

**Fix.** [Eras](a-lone-gateway-stays-dark-when-its-holder-dies-too.md) rely on neither, and close both for any token that stays in an era. A token that reseeds, leaves a gateway out, or is for a gateway that has just started, still opens a generation.
Against those, a gateway now notices files that were put back from a backup: the time of change of its `fence` is then later than the time of modification. It waits as every gateway used to.

**What no design can close.** Take a gateway that has just started from one image, and that hears either a majority alone, or a survivor and the arbiter. The majority would drive it in some epoch *m*, and the survivor in *t*.
In one run the majority drives, the gateway goes back to the image, and the survivor drives. In the other they come in the other order. Neither side can tell whether it came first, so *m* and *t* are the same in both runs, and one run falls.
To wait is no way out. Each side sees exactly what it sees when there was no image and no other side: a restart beside a dead copy, or a token after a blackout. Output is promised in both.

So one order must fall, and we chose the rarer. With *m* above *t*, it would be a gateway restored in a disaster and then given a token. With *t* above *m* it takes a token, the loss of its survivor, and the restore, all before any majority returns.
**That run used to wait,** on a line whose every slow restart beside a dead copy waited with it. It now waits only if the restore can be seen, which an image of a whole disk cannot.

A line's only gateway that was restored still takes the word of a copy whose own image was found old. Eras make that safe for every token but one that opened a generation.
To refuse it would keep a line dark, with every node up, whenever one machine with a copy and the gateway is restored from its backup. See `so_it_does_if_the_gateways_files_were_restored_with_the_copy`.

A majority whose clocks all stood still no longer lets an epoch fall. It does still take the restart for a quick one, and goes on from its own last state with no alarm. To doubt it always would make every quick restart beside a dead copy approximate.

**Test.** `an_epoch_does_not_fall_though_the_gateway_and_the_survivor_both_come_back_from_images`; `an_epoch_does_not_fall_though_a_whole_majoritys_clocks_stood_still`; `a_lone_gateway_whose_files_were_restored_waits_for_the_survivor`.
`an_image_of_a_whole_disk_hides_no_token_for_a_gateway_that_had_just_started` and `nor_does_control_go_on_unannounced_from_before_the_token` are expected to fail.

**Cost.** A `chown` of a gateway's data, or an earlier release's file, can pass for a backup. Its next start then waits as it used to.
