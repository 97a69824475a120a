# A dose starts on an interlock that is out of date

**Showed.** A gateway's scans were lost. A dose started 553 ms after its interlock had come to hold, though inputs were good for 300 ms.

**Cause.** The last command's word on the interlocks was trusted for as long as the window was open.

**Fix.** It is trusted until its readings are `max_input_age_ms` old. After that a dose with interlocks waits, or expires.

**Test.** `no_dose_starts_on_an_interlock_that_was_last_read_too_long_ago`.

**Cost.** Such a dose can start later on a lossy network.
