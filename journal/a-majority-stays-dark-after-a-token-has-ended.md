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
A line still stays dark if the survivor is its only copy that has caught up, or on a line of five if only one other has. That takes a new token, or the absent copy.
A survivor that was accepted with a lost disk may lack a write that it once helped to save, and the settings then lack it for those 30 s too.
