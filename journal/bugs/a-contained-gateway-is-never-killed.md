# A contained gateway is never killed

**Found by** an outside test.

**How it showed.** A gateway that was process 1 of a container froze with a write lost. TCP repeated that after the partner had shut the valve.

**Cause.** Linux drops a timer's SIGKILL to the first process of a namespace. The adapters' watchdog used the same signal.

**Fix.** No program of ours [runs as process 1](../decisions/a-host-holds-no-write.md#options): it forks first.

**Test.** `crates/baton/tests/commands/cables/containers.rs`.

**Cost.** One more process in such a container, which sleeps.
