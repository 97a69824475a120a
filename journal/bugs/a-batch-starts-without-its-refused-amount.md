# A batch starts without its refused amount

**Found by** an outside test, on real processes.

**How it showed.** One OPC UA request had a start, and an amount outside its span. The amount was refused, and the batch ran on the old one: 10 s for 1.5.

**Cause.** Each node of a request has its own result, and the rest were saved.

**Fix.** A start is refused if anything of its recipe is.

**Test.** `a_start_is_refused_with_a_parameter_of_its_own_recipe`.

**Cost.** None.
