# A stop lies in wait for its sensor

**Found by** an outside test.

**How it showed.** A stop lacked a sensor, and stayed `stopping` with no alarm. Its pump started when the sensor was mended. A stop also ignored `Failed`.

**Cause.** In `Stopping`, neither held the batch.

**Fix.** A lacking input does, and the stop must be given again. At first `Failed` did too, which [defeated a quench](an-overheated-batch-cannot-be-stopped.md).

**Test.** `a_stop_that_lacks_an_input_holds_until_it_is_given_again`, in `crates/control/tests/line/owners/stops.rs`.

**Cost.** A batch whose phase lacks a sensor can only be aborted, as before.
