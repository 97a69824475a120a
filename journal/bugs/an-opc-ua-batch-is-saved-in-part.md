# An OPC UA batch was saved in part

**Found by** an outside test of [the attempt to keep a connection's writes in order](an-opc-ua-stop-passes-its-start.md). No release had this bug.

**How it showed.** On slow disks, one request shut a valve and opened another, and a later one set the first to 1%. Only the opening was saved, so both valves were open until the later write was saved too.

**Cause.** A write that went out of turn was stripped of the points for which a later value was waiting, and the rest was sent as if it were the whole batch.

**Fix.** The attempt was undone.

**Test.** `a_batch_is_saved_whole_though_another_value_of_one_point_follows`.

**Cost.** The bug that the attempt mended was open again, until [writes were numbered](../decisions/a-clients-writes-keep-their-order.md).
