# A copy that dies takes its order's key with it

**Found by** a developer, as a remainder of [another fix](an-order-undoes-a-later-one.md).

**It shows** if a copy dies after it has passed on a handover or a switch, and before it has answered. The order is carried out, and has no record. Its repeat is taken for new, and so undoes any later order.

**Cause.** Neither order has an entry in the log, since each must work while nothing can be saved. The key is saved afterwards, with the record.

**Not fixed.** No attempt was made. Saving the key first would use it up for an order that then fails, or is never passed on.

**Test.** `a_switch_is_made_once_though_its_copy_dies_before_it_can_record_it`, which is expected to fail.
