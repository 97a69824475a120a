# A merge showed a later write first

**Found by** a reading of the code, and shown by the model `adoptions`.

**How it showed.** A survivor held over 64 kB of values. Between the entries that saved them, a copy showed one of its writes without an earlier one, or a part of a batch if the survivor had been full.

**Cause.** A survivor drops values that it has replaced. What is left is whole only together.

**Fix.** The log sets the entries aside until the last has come. The survivor sends its writes as they were at the first, so new ones cannot hold that up. If an entry is lost, or it restarts, it begins again.

Dropping nothing would let a program that writes one point fill the survivor. One entry for all would be twice the largest request, and hold up every other write on a narrow link.

**Test.** `a_survivors_writes_appear_in_their_order_even_if_they_take_several_entries`, and the model `adoptions`.

**Cost.** If a survivor dies halfway, the state keeps what it sent, about 1 MB, until that copy merges again.

The model lost its rules `OldestFirst` and `JudgesOnce`. Both governed what a copy shows between two entries of one series, and it now shows nothing there.
