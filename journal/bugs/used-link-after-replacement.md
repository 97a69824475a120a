# A used link to the console worked again on a replaced host

**Showed.** The link in `processes.json` was used, and then refused. After its copy's host was replaced, it gave the engineer's token again.

**Cause.** The copy took a missing list of used codes for an empty one, while its key came back with the share.

**Fix.** A copy makes the list at its first start. If it finds neither the list nor its data, it notes the time, and refuses every code that was made until then. Codes now
say when they were made; those of earlier releases count as old.

**Test.** `a_used_link_stays_used_when_its_copys_host_is_replaced`.

**Cost.** An unused link is lost with the host: `baton console` makes another. A code that this release makes does not work at a copy of an earlier one.

## With a clock that is ahead

**Showed.** That rule rested on two wall clocks. A used link that was dated after the loss of the list worked again.

**Fix.** The new list has a random name, and notes which keys the copy had. Under those keys the copy takes only codes that name its list. `baton console` and `baton up` ask for the name first, so no clock decides about their links.
The time is still noted, for a key that comes to the new host later, as when it was first given an old share.

**Test.** `a_link_from_a_machine_whose_clock_is_ahead_stays_used_when_its_copys_host_is_replaced`, `a_link_stays_used_at_a_new_host_that_gets_the_latest_key_only_after_its_first_start`
and `the_link_that_up_prints_signs_in_at_a_copy_that_has_lost_its_list_of_used_links`.

**Cost.** `baton up` prints its link only when the first copy answers, or after ten seconds.

## With the data kept

**Showed.** A copy that had lost only its record of changes, as when just its data is moved to a new host, took every used link again.

**Fix.** A data directory that names a receipt has been used, so its copy has had a list.
Earlier releases left no receipt, so at first their disks passed for new. But every release saves its point log as it starts, and that now counts too.

**Test.** `a_used_link_stays_used_when_only_its_copys_data_is_moved_to_a_new_host`, `a_used_link_stays_used_when_its_list_is_lost_from_a_release_that_kept_no_receipt`.

**Cost.** The first two releases made no list until a link was used, which looks like a lost one. So an upgrade from them can end an unused link. `baton up` and `baton console` make another.

## A new link that is refused

**Showed.** On a replaced host, the link that revoking the engineer's token put in `processes.json` was refused. So was the one that a rotation of another line put there.

**Fix.** Both commands now end by asking the copies, and make the link for the first that answers.

**Test.** `the_links_that_a_revocation_and_another_lines_rotation_leave_sign_in_on_a_replaced_host`.
