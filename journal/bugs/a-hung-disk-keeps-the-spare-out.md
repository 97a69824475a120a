# A hung disk keeps the spare out

**Found by** an outside test.

**Showed.** While the writer's disk hung, a `one_connection` rack had no command.

**Cause.** The link hung up only in a round, and a drive thread that hangs asks for none.

**Fix.** The link has a timer of its own for that. The gap was then 0.8 s. This is part of [one account of each device](../decisions/one-account-of-each-device.md), which gives the costs.

**Test.** `a_writer_that_hangs_gives_up_the_only_connection_even_to_a_device_that_it_only_reads`.
