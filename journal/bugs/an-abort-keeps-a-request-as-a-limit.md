# An abort keeps a request as a limit

**Found by** an outside test, before any release had it.

**How it showed.** A feed followed `SEL(TEMP > 60 AND TEMP < 80, 0, P.Want)`, and a return valve `100 - P.Want`. The feed stayed at 60% after a hold and after an abort. So it did behind a selector, or five permissives.

**Cause.** A rule kept a point whose rest seemed only to open valves. Its trials never saw the feed's gate open, so they saw only the return valve.

**Fix.** That rule was undone.

**Test.** `a_request_rests_though_a_return_valve_takes_what_it_leaves`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** [The bug that it had fixed](a-hold-resets-a-calculations-limit.md) is open again.
