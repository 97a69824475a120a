# One coarse output keeps a stop from its device

**Showed.** A coil was commanded to 30%. From a second later no output of that device was written: a saved stop and an interlock never reached a pump, and the line was `healthy`.

**Cause.** An output counted as running by the value that was commanded, and as stopped by the value that was read. One that rounds to off was both. So every command found a trip, and ended before its first write. It came with [switching on only once](a-write-undoes-a-watchdog.md), and was in no release.

**Fix.** Both go by the value as the device has it.

**Test.** `an_output_that_is_rounded_to_off_keeps_no_stop_from_its_device`.

**Cost.** None.
