# A revision turned the repeat of a saved write into a refusal

**Found by** an outside test, which narrowed a span between a write and its repeat.

**It showed** as 422, "nothing has changed", for a write that stood.

**Cause.** Names and spans were checked before the key was looked up. A point that had been removed had the same effect.

**Fix.** A keyed write that makes no sense is refused only if the log does not know its key. A copy that is catching up cannot tell, and now answers it with 503.

**Test.** `a_repeat_gets_its_first_answer_after_a_revision_has_narrowed_or_removed_what_it_names`.
