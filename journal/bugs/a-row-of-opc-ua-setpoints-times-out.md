# A row of OPC UA setpoints times out

**Found by** an outside test.

**How it showed.** The copies were 70 ms apart. Of 15 setpoints on one connection, seven were saved.

**Cause.** One write of a stream in each round trip, as when [stops were dropped](a-healthy-line-drops-opc-ua-stops.md). A write also waited for the answer to any older one of its point, even in its own stream.

**Fix.** The same, and a stream's writes no longer wait for each other's answers.

**Test.** `a_long_row_on_a_slow_and_lossy_network_is_saved_whole_and_in_order`.

**Cost.** None.
