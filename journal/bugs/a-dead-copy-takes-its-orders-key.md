# A copy that dies takes its order's key with it

**Found by** a developer, as a remainder of [another fix](an-order-undoes-a-later-one.md).

**It shows** if a copy dies after it has passed on a handover or a switch, and before it has answered. The order is carried out, and has no record. Its repeat is taken for new, and so undoes any later order.

**Cause.** Neither order has an entry in the log, since each must work while nothing can be saved. The key is saved afterwards, with the record.

**At first it stayed open.** No attempt was made. Saving the key first would use it up for an order that then fails, or is never passed on.

**Test.** `a_switch_is_made_once_though_its_copy_dies_before_it_can_record_it`.

**Ended** when [records came to be made where things happen](../decisions/records-are-made-where-things-happen.md). The record holds the key, and goes to the other copies before the order is passed on. The test is `a_switch_is_made_once_though_its_copy_dies_before_it_can_record_it`.
