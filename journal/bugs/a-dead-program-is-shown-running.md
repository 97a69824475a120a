# A dead program was shown as running

**Found by** an outside test, which operated a plant in Chromium.

**It showed** as "Running", minutes after its gateway was killed or the token was revoked.

**Cause.** It meant only that no stop was saved, and the page kept its last answer for ever.

**Fix.** A program has a `quality`, which is `stale` unless its gateway is driven. Every repeated question goes through `Poll`, whose answers turn stale after a second. A batch's state and a motor's first-out had the same fault.

**Test.** `a_program_is_called_running_only_while_that_is_known`.
