# A cut-off writer keeps a meter

**Found by** an outside test.

**Showed.** The writer lost the line's network, and kept a `one_connection` meter for good. The pump whose interlock read it tripped.

**Cause.** It hung up a lease after the device's last command, and a meter has none.

**Fix.** The connection is kept only for a while after the holder's last word, whatever the device. This is part of [one account of each device](../decisions/one-account-of-each-device.md), which gives the costs.

**Test.** `a_writer_that_hangs_gives_up_the_only_connection_even_to_a_device_that_it_only_reads`.
