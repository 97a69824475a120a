# A drain trusts a spare that cannot write

**Found by** an outside test.

**Showed.** A rack let the spare read and not write. `baton drain` said that the writer's machine might go down, and the pump then stopped.

**Cause.** A drain was over once the spare had obeyed a command, whatever the devices made of it.

**Fix.** A drained gateway has work until its partner's writes are proven. It takes over again if they fail, and the drain is refused. This is part of [one account of each device](../decisions/one-account-of-each-device.md), which gives the costs.

**Test.** `a_drained_gateway_is_needed_until_its_partner_has_written_all_that_it_could` and `writes_are_proven_only_by_a_command_of_the_present_turn`.
