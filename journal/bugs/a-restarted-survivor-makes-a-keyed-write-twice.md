# A restarted survivor made a keyed write twice

**Found by** an outside test. The repeat opened a valve that had been shut since.

**Cause.** A survivor's keys were only in its HTTP service's memory.

**Fix.** [The redesign](../decisions/a-survivors-writes-are-entries.md). The key is on its disk, and enters the log with the write, so every copy then knows it.

**Test.** `a_survivors_key_and_record_outlast_its_value_its_restart_and_its_token`.
