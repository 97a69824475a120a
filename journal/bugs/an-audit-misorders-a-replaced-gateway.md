# The audit misorders a replaced gateway

**Found by** an outside test.

**How it showed.** A gateway's logs in the folders `old` and `new` gave a false "G1 BROKEN".

**Cause.** Folders were joined in the order of their names.

**Fix.** They go by the wall time of their first record. The monotonic clocks of two machines cannot be compared, and going by epochs would assume what G1 is to prove.

**Test.** `the_logs_of_a_gateways_two_machines_are_read_in_the_order_of_time`.

**Cost.** None.
