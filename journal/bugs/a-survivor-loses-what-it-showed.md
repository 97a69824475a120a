# A survivor drives on an older value than it has shown

**Showed.** C showed a saved value. The power failed 100 ms later, or a minute later if C's disk was full. C returned alone, with a sound disk and a token, and drove the valve on the older value.

**Cause.** A copy that had not helped to save a write showed it at once, and synced it up to 300 ms later, or never.

**Fix.** It syncs the write at once, and readers get the older value until then (`replica/unsynced.rs`). Control and the other copies do not wait. A read waits for a working disk, so a client
still sees what it has just saved. The audit now holds a restarted survivor's `last_known` and `unsaved` to what it had shown.
At first this brought two faults of its own. A copy with a full disk called the replaced value `good` for most of a second, even to the client that had just saved the new one through it; it now says `stale` at once.
And faceplates and alarms did not wait for the disk, as reads do. That was found by reading.

**Test.** `a_survivor_does_not_go_below_a_write_that_it_showed_just_before_a_blackout`, which asks that again of any moment, and
`a_copy_whose_disk_fails_shows_what_that_has_as_stale_and_its_control_does_not_wait`. For the full disk, `a_client_that_saves_through_a_full_disk_is_not_told_that_the_value_it_replaced_is_good`.
For the rest, `faceplates_and_alarms_wait_for_the_disk_that_keeps_a_saved_write_from_them`.

**Cost.** One more sync for each group of writes at the copies that did not help, and a read there can wait for it. A copy whose disk is full or hangs gives an older value, as `stale`, for each point
that has been written since, and cannot confirm a backup. Two stories that expected it to show the newer value now expect that.
