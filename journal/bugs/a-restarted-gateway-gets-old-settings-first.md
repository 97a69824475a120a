# A restarted gateway's first command has old settings

**Showed.** Seed 1401240288. A gateway was away for a second, while settings were saved. Its first command then had a hand station's value from before that, though the holder had the new one.

**Cause.** Settings that make a command too long go ahead as a snapshot, while commands go on without them. That was done even for a gateway with no state, if the holder's kept state just fitted in a command by itself.

**Fix.** Such a gateway waits for the snapshot, as it does whenever its state is large.

**Test.** `a_restarted_gateways_first_command_has_a_recipe_that_was_saved_while_it_was_away`, which fails without it, and the seed. Nobody but its author has read this fix.

**Cost.** A round trip before that first command.
