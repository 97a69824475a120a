# A watch kept an older saved value

**Found by** an outside test. As a majority returned, a survivor's watch showed a later saved write without an earlier one, for about 0.1 s.

**Cause.** A watch compared only the newest value and the quality, so it missed a new `value` beside the same `unsaved`.

**Fix.** It compares that too. An entry also updates the survivor's values at once, and not at the next tick.

**Test.** `a_new_saved_value_is_news_beside_the_same_unsaved_one`.
