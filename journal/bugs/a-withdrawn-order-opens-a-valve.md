# A withdrawn order opens a valve

**Found by** an outside test, on real processes.

**How it showed.** A device fell silent for 2.5 s just as `.MAN` went from 20 to 95. The operator wrote 0. When the device was back, the valve opened to 95%.

**Cause.** A loop whose device is out of reach ignored `.MAN`, while its gateway kept the undelivered output.

**Fix.** Such a loop takes a move toward its safe state. So does one whose safe state is to hold, in either direction. It [now takes any move](../decisions/a-saved-move-is-the-last-word.md).

**Test.** `an_order_to_a_device_that_is_out_of_reach_is_overruled_by_each_later_one`.

**Cost.** None.
