# A line whose device ignores writes is healthy

**Showed.** A rack answered reads and no writes. A stopped pump ran on, while the line was `healthy` and its state `good`.

**Cause.** A timeout left no trace once the next connection had been made.

**Fix.** A write that goes unanswered twice in a row counts as refused, until one is taken. A stop that is refused starves the device's watchdog. One
lost request is no fault, and cuts no dose.

**Test.** `a_stop_that_a_device_ignores_degrades_the_line_and_starves_the_watchdog`.

**Cost.** A silent device is reported one timeout later than before.
