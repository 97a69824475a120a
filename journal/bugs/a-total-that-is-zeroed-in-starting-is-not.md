# A total that is zeroed in starting is not

**Found by** an outside test, on real processes.

**How it showed.** A phase zeroed a total in `Starting`. The second batch charged nothing, and recorded 102 kg.

**Cause.** Every assignment of `Starting` was thrown away.

**Fix.** One to a point that moves nothing counts at once. One to a motor, a loop or a followed point counts when `Running` begins. See [the design](../decisions/every-output-has-an-owner.md).

**Test.** `starting_writes_a_plain_point_at_once_and_gives_its_orders_when_the_work_begins`.

**Cost.** None.
