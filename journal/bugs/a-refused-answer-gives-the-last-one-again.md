# A refused answer gives the last one again

**Found by** an outside test.

**How it showed.** One request had `.PROMPT` and an `.ANSWER` of the wrong type. The last batch's answer was taken for this one's.

**Cause.** Only a start was refused with the values that it goes by.

**Fix.** A prompt is too.

**Test.** `a_prompt_is_refused_with_its_answer_and_any_order_with_an_unknown_node_but_no_stop`.

**Cost.** None.
