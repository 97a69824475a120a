# A merge shows a later write first

**Found by** a reading of the code, and shown by the model `adoptions`. It is still open.

**How it shows.** A survivor holds over 64 kB of values, which is about 5,800. Between the entries that save them, a copy shows one of its writes without an earlier one, or a part of a batch if the survivor was full. The last entry puts it right, and the line is not `healthy` until then.

**Cause.** A survivor drops values that it has replaced. What is left is whole only together.

| Way out | Why not |
|---|---|
| Drop nothing | A program that writes one point would fill the survivor, and each save rewrites all its values |
| Put all into one entry | The model holds then. But 100,000 values are twice the largest request, and a long entry holds up every other write on a narrow link |
| Keep the entries aside in the state until the last has come | That is the fix. It needs a rule for a survivor that dies halfway, and was not built |

**Test.** `a_survivors_writes_appear_in_their_order_even_if_they_take_several_entries`.
