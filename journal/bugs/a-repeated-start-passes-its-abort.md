# A repeated start passes its abort

**Found by** a developer, as what [another fix](a-retried-start-undoes-its-abort.md) left.

**How it showed.** In a test of control alone, a late start was taken back, and its abort found no batch. A repeat of the start was on its way by then, and the batch ran. The abort's answer has `is_taken` false.

**Cause.** The command and the copy each look for a halt and then write, in two steps. Control takes the repeat for a new start.

**At first there was no fix.** The copy could make its write depend on the halts' versions, but the command's look would still come before that. The order would have to carry the version that its giver saw, which changes the API.

**Fixed by a redesign.** [Equipment has declared owners](../decisions/equipment-has-declared-owners.md). A start clears no abort that names its own batch, which begins aborted. A stray abort costs one batch number.

**Test.** `an_abort_counts_for_a_repeated_start_that_was_on_its_way`, in `crates/control/tests/line/owners/orders.rs`.
