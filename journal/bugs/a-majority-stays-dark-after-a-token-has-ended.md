# A majority with a restarted copy stays dark after a token has ended

**Showed.** One copy drove under a token. It restarted, which ended the token, a second came back, and the third stayed dead. The two heard each other and every gateway, and nothing was driven. With no token, output was back in 1.3 s.

**Cause.** A stand-in must not unseat a survivor. It took any token's fence for one, even that of its own last life.

**Fix.** It holds back only until it hears every gateway say that its window is closed, and that it has had no command for half a lease. The second covers the moment between one token and the next.

That alone would be unsound. A survivor's steps count as confirmed, though it may lack saved writes. If its token expires and a restarted copy backs it, it drives on those settings for 30 s more, without the arbiter's leave.
So a backer says whether it stands in. After a token, a candidate needs the survivor and the backers that have caught up to meet every majority: two copies, or three on a line of five.
Between them they have every saved write. The survivor's own, saved or not, are in the gateways' state, and the holder adds the later ones.

**Test.** The `standing_in` model, and in `stories/standing_in.rs`, `a_survivor_that_restarts_stands_in_and_control_keeps_its_writes_and_takes_those_that_it_lacked` and `a_stand_in_helps_to_replace_a_survivor_once_that_has_died_and_not_before`.
`stand_ins_do_not_keep_a_survivors_superseded_settings_in_use_after_its_token` holds the second rule.

**Cost.** A pre-vote's answer has one more byte. While such a majority drives, which is for up to 30 s, no write is taken and no token either.
A survivor that stands still for about a second cannot be told from a dead one. If such a majority is there, it loses its token for good, and after those 30 s the line needs a new one.
A holder that has the missing write only as pending [computes nothing](a-survivors-settings-outlast-its-token.md) until it is written back, which took under a second.
A survivor that was accepted with a lost disk may lack a write that it once helped to save, and the settings then lack it for those 30 s too.

## What remains

`a-restart-after-a-token-stays-dark`: a line stays dark if the survivor is its only copy that has caught up, or on a line of five if only one other has. That takes a new token, or the absent copy. Since [a machine may stay dead](../decisions/a-machine-may-stay-dead.md), it is so only while that copy is in sync, which is a limit.

A is cut off and drives under a token, which expires. C dies, and B restarts and meets A. Either B and C saved a write meanwhile, or they did not.
B's disk may be an image from before that write, so nothing that A and B hold can rule it out. To drive is right in one history, and keeps a superseded setting in use in the other.
`a_survivor_whose_token_has_expired_drives_on_beside_a_restarted_copy_if_it_missed_nothing` tells both, and is expected to fail.

**Tried.** If only B's process has restarted, its [receipt](a-copys-backup-passes-for-its-disk.md) speaks for its disk. We built a stand-in that then counts as a backer and a source of writes, unless it has set one aside, and gave the simulator's disks receipts.
The line was driven for 28 s, with the write that A had missed, and then went dark as before.

But a receipt can be as old as its disk: the machine went back to a snapshot, or B ran on another machine and was then started on the first again. Those 28 s were then on the superseded setting, with no token and no alarm
(`a_restart_of_the_process_alone_does_not_show_that_a_stand_in_has_every_write`). That takes one old disk, which the promises allow for, and everywhere else a stale receipt does harm only beside a second bad disk or under a token. So we took it out.
The `standing_in` model agrees: the rule holds if no receipt is stale, and breaks in four steps if one is. It also needs the receipt to say that its life had caught up, or a second restart would vouch for an image.

The audit owes a stand-in's vote once a token's whole duration and a lease have passed, if enough other copies have caught up, and a majority had in the last 27 s. It cannot tell when a token ends early.
