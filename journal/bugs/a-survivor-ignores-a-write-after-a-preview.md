# A survivor's control ignores a write after a preview

**Showed.** In simulation, a copy that had missed some recipes was told a saved setpoint in a [preview](recipes-hold-up-a-gateway-without-a-state.md). The other copies died before a snapshot came, and it was given a token.
It then accepted and showed a new setpoint, while control went on with the previewed one. Before that write, its readers were shown an older value than control used, with no sign of the other. No release had this.

**Cause.** A preview's values go to control alone. A survivor counts on from the newest write that it has held, so its write ranked below the previewed one.

**Fix.** Whatever control is told raises the counter that a survivor goes on from. A survivor shows such a value as `unsaved`, as it does one that control has from a gateway.

**Test.** `a_survivors_write_replaces_a_setting_that_came_in_a_preview` and `a_survivor_says_that_it_drives_on_a_setting_that_came_in_a_preview`.

**Cost.** None.
