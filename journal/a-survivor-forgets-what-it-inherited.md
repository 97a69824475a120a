# A survivor forgets a setting that it inherited

**Still open,** as `a-survivor-forgets-what-it-inherited`.

**Showed.** In simulation, B missed a saved setpoint, and was then given a token. Its control had the setpoint from a gateway's state, or from a [preview](a-survivor-ignores-a-write-after-a-preview.md), and B showed it as `unsaved`.
After a blackout and a second token, B drove on the older value, and gave that as `last_known`. The absent copies still had the write.

**Cause.** Such a setting is only in the memory of control and of the gateway. It has no record in the point log.

**Test.** `a_survivor_does_not_go_below_a_setting_that_only_its_control_had_before_a_blackout` is expected to fail, in both ways.

**Tried.** Only on paper. As a write of the survivor's own it would get a new version, and could replace a later saved write. Under its old version it would be part of a batch, which the survivor would then have the others save.
A new kind of record, which is given to control and to nobody else, would close it. That takes a new format of the point log.
