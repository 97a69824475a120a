# A survivor forgets a setting that it inherited

**Showed.** In simulation, B missed a saved setpoint, and was then given a token. Its control had the setpoint from a gateway's state, or from a [preview](a-survivor-ignores-a-write-after-a-preview.md), and B showed it as `unsaved`.
After a blackout and a second token, B drove on the older value, and gave that as `last_known`. The absent copies still had the write.

**Cause.** Such a setting was only in the memory of control and of the gateway. It had no record in the point log.

**Fix.** A new kind of record keeps it (`points/src/replica/inherited.rs`). No peer is given one. Under this token or a later one, control uses it, and readers get it once the disk has it.
When the token has ended and a majority has answered, it is dropped, for control too: it is then among the copy's values, or was never saved.

**Test.** `a_survivor_does_not_go_below_a_setting_that_only_its_control_had_before_a_blackout`, `a_survivor_keeps_an_inherited_setting_when_its_gateways_lose_their_state` and
`an_inherited_setting_that_was_never_saved_is_dropped_for_good_once_a_majority_is_back`.

**Cost.** Format 6 of the point log. A survivor shows an inherited setting one sync later.

**Tried.** No existing record will do. As a write of the survivor's own it would get a new version, and could replace a later saved write. Under its old version it would be part of a batch, which the others would then take for the whole.
Not to show it would hide what the plant runs on, and the valve would still go back.
The first form gave it to control among the other settings, and took it back with an older one. The simulator's judge refused that, so control keeps these apart.

## Between two tokens

With `STORY_DRAWS=11`, a valve went back to its first value as a survivor's token was renewed. When a token ends, control forgets what it ran on alone, and its next step came before the point plane had told it again.
Its state then differed from its own log, which it took for the truth. No step under a token now corrects a state by the log (`a_survivor_keeps_such_a_setting_from_one_token_to_the_next`).

With `STORY_DRAWS=8` the judge raised the same alarm wrongly. A survivor ran on an uncommitted write, which a new view dropped, and saved after another. The judge now passes over two writes that were both still unanswered.
