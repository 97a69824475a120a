# Clients read English for what a request did

**Found by** a review of the code.

**How it showed.** The commands, the OPC UA server and the console searched a 503's words for `nothing has changed` or `catching up`. A reworded message, or a name inside one, could change whether a write was repeated or called refused.

**Cause.** The answer had no other way to say so.

**Fix.** Every error has an `effect`, which is `none`, `stops` or `unknown`, and a `reason` where a program needs one. The words are as before.

**Test.** `a_refusal_that_changed_nothing_is_told_from_one_that_may_have`.

**Cost.** An older copy's 503 counts as `unknown`.
