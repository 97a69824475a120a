# Late orders count at an approximate start

**Showed.** By reading, and then in tests: a reset, a shelving or an acknowledgement that was given while the gateway was down counted if the state
was lost too.

**Cause.** With no state, a late order looks like one that was carried out last week.

**Fix.** A reset is judged by [`.LOCKED`](a-late-order-undoes-a-saved-stop.md). A shelf for which nothing has been paid into `.SHELVED` never began,
and is taken back. For each alarm control saves `.TAKEN`, which says whether it awaits an acknowledgement, or how long a shelf it is counting. A blank
state goes back to that. Its first value claims nothing, so an upgrade keeps every acknowledgement and shelf.

**Test.** `a_trip_stands_when_its_reset_comes_too_late`, `a_shelving_that_control_never_saw_is_taken_back_by_an_approximate_start`,
`an_approximate_start_takes_back_an_acknowledgement_or_a_shelfs_new_length_unless_carried_out`, `an_earlier_release_keeps_its_acknowledgements_and_shelves`.
`no_successor_raises_it_again_or_forgets_it` required the bug, since it lost the state before control had seen its acknowledgement. Control now has one cycle.

**Cost.** A fifth written point for each alarm, so a flood is worked off at 280 alarms a second, not 350. An acknowledgement or a shelf that was carried
out just as the state was lost could be taken back.

**Fix of that.** A gateway logs each `.TAKEN` that is not 0 with the command that changes it, [as it does trips](an-idle-pumps-trip-is-lost.md), and an approximate start prefers the log's word to the saved one. It costs a field in the log, and about a byte for each such alarm in a starting gateway's scan
(`an_acknowledgement_or_a_shelf_that_was_carried_out_stands_though_control_could_not_save_that`, `an_unsaved_acknowledgement_does_not_stand_for_an_alarm_that_has_been_raised_again_since`, `its_alarms_are_found_though_they_last_changed_in_an_earlier_cycle_or_file`).

At first the log gave up while over 128 alarms stood. Now it holds only the changes, and the scan packs them, so a line's 50,000 fit
(on real processes `after_a_blackout_the_gateways_log_says_which_acknowledgements_stand_among_many_alarms`, which edits the log to make it differ from the saved points).

That still left out the alarms of a gateway with nearly as many inputs as it may have: beside 15,000 inputs some 4,000 fitted. A message may now have 96 KiB and not 64, and the difference is kept for them.
Run by hand on real processes, with 15,996 inputs and the edited log: with 3,000 alarms raised the log's word was lost before and counts now, as it does with 15,980.
It costs such a gateway a scan that is up to a quarter larger, or half with many lengths of shelf, until its first command. To refuse its file would have stopped plants that run today.

Shelves of over 90 different lengths could still leave no room, and the log's word was then dropped. Alarms that share few values now go one by one, at five bytes each, and a message may have 144 KiB. So the largest scan holds every
alarm that its gateway may have, and the rule that dropped them is gone (`the_largest_scan_that_a_file_allows_fits_in_a_message_even_after_an_upset`, `alarms_arrive_as_they_were_sent_and_a_flood_takes_a_byte_for_each`).
It costs protocol 9. Such a scan has up to 126 datagrams, so on a lossy network [it needs spares](a-large-scan-is-lost.md).

**Still open,** as `an-acknowledgement-can-be-taken-back`. Take two runs in which an acknowledgement is saved and every node then loses its memory. In one, control had carried it out. In the other the alarm
had cleared and been raised again, so control had refused it. If neither reply was saved, and the gateway's log has lost its end, every disk is the same (`yet_it_leaves_the_same_points_as_an_alarm_that_was_raised_again_and_must_ask`). To keep it in both hides an alarm that nobody has seen, so both ask again.
Control cannot wait for its reply to be saved, since it never waits for a disk. Nor would it help to sync the log, or to believe what is left of it after a reboot: the record that it has lost may be the one that raised the alarm again.
