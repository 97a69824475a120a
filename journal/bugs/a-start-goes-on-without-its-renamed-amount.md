# A start goes on without its renamed amount

**Found by** an outside test.

**How it showed.** One request had `.START` and a parameter that a revision had renamed. The start was `Good`, and ran on the recipe's amount.

**Cause.** A start was refused with a parameter of its own recipe, and an unknown node belongs to none.

**Fix.** An unknown node refuses every start and prompt in its request. Its stops and settings are still written.

**Test.** `a_prompt_is_refused_with_its_answer_and_any_order_with_an_unknown_node_but_no_stop`.

**Cost.** None.
