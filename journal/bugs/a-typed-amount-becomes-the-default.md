# A typed amount becomes the default

**Showed.** An outside test typed 900 kg on Batches, and then looked at the alarms, or let another operator's batch start and be aborted. The box came back with the recipe's 1,400, and Start charged that.
It also pressed Ctrl+Z in a box that had been emptied for a change of unit, and sent 900 kg as 900 lb.

**Cause.** The amounts lived in their boxes. The first fix had only listed the ways in which a revision removes a box.

**Fix.** Each unit's draft lives apart from the page, with the unit that each amount was typed in, and the boxes are drawn from it. Only the operator's own start, or choice of another recipe, ends it. A box for a value has no undo.

**Tests.** `a_typed_amount_and_its_unit_outlast_another_page_and_another_batch`, `no_undo_brings_back_digits_that_were_typed_in_another_unit`.
