# A line was `healthy` with a copy cut off

**Showed.** One copy heard only the gateways. `baton status --wait` passed, so an upgrade went on to restart another, and took the majority away.

**Cause.** Health asked only for `serving` and the right holder. A copy stays `serving` when it is cut off.

**Fix.** A line is `healthy` only if no copy's `waiting` has anything in it, but for a running adapter's own trouble. A serving copy now also lists the nodes that it does not hear, and says when the holder does not count its vote.

**Test.** `a_line_is_healthy_only_if_no_copy_finds_anything_amiss`, `a_serving_copy_whose_votes_do_not_arrive_says_so`.

**Cost.** None.

**Tried.** At first every wait counted, and so a line was `degraded` while its MQTT broker was away. `a_frozen_adapter_shows_everywhere…` caught that. And a sound line was `degraded` for good if `renew_ms` was well under a cycle: a copy counted as absent after three such periods, though a holder renews only when a scan comes (`a_sound_line_is_healthy_though_it_is_told_to_renew_several_times_a_cycle`).
