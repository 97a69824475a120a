# A snapshot hides a pulsed abort

**Found by** a reading, during the fix of [a wiped abort](a-saved-abort-is-wiped-by-the-next-write.md).

**How it showed.** An abort was saved, and 0 was written over it. A holder that caught up from a snapshot let the batch run on.

**Cause.** Only the holder's memory had the writes that a later one had replaced.

**Fix.** The write's copy names the values that are such halts, and the log's state keeps each register's last eight (`log/src/state/halts.rs`). Control gets them with each write of the point. That covers interlocks and alarms too.

**Test.** `an_abort_that_is_cleared_at_once_counts_at_a_holder_that_has_only_a_snapshot`, and the story of a revision in `pulsed_halts.rs`.

**Cost.** One more part in a snapshot, from protocol 15 on. After an approximate start, a running motor also trips for an interlock that was set and cleared since its last command, though that was bypassed at the time.
