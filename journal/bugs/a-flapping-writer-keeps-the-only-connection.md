# A flapping writer keeps the only connection

**Found by** an outside test.

**Showed.** While the writer's link flapped, a `one_connection` rack had no command for 8 to 16 s.

**Cause.** The new writer could not connect while the old one was, so the old one seemed the better, and was called again.

**Fix.** A connection that the partner may have is untried, and not failed. The gap was then 0.25 s. This is part of [one account of each device](../decisions/one-account-of-each-device.md), which gives the costs.

**Test.** `a_writer_whose_link_flaps_gives_up_the_only_connection`, and for the link `a_writer_that_hangs_gives_up_the_only_connection_even_to_a_device_that_it_only_reads`.
