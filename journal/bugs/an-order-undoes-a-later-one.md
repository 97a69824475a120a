# A handover or a switch undid a later one

**Found by** an outside test, in three ways.

| It showed as | Cause |
|---|---|
| A keyed switch behind a dose got 409 and was carried out, with no record and no key. So was one whose client hung up | The record, which carries the key, was made only after a success, and a hang-up dropped the request |
| The repeat of a saved handover moved the line again, at a copy that was out of step | The copy looked for the key in its own log alone |
| A handover with a deadline of 200 ms moved the line after 1.1 s, when a cut healed | The deadline was checked once, and the invitation repeated for a lease |

**Fix.** Both take one path, `service/orders/once.rs`. The copy first surveys a majority, and refuses a keyed order if it cannot. The order runs in a task that outlives its client, as a token's delivery now does. Neither invitation nor request to yield is sent after the deadline. A switch is recorded when it is done, or when the wait is over and the order still stands at the writer.

A first attempt recorded it as soon as the writer had taken it. But a writer drops the order if its spare has only just started, and the repeat then got 200 with no switch.

An order to switch back used to get 200 while the earlier one waited for its dose, and was then undone by it. Now it waits its turn, or gets 409.

An entry in the log ahead of each order would have been simpler, but a handover must work while no write can be saved. A survey needs no leader and no disk.

**Tests.** `late_orders.rs`.

**Cost.** A round trip before each order. While no majority has caught up, a keyed order gets 503. The console, `baton handover` and drains send no key, and go on. [So does `baton switch`](a-switch-needs-a-majority-that-has-caught-up.md), after a refusal.

**What remains.** An invitation or a request to yield bears no time, so one that waits in a paused node's socket [is obeyed when that wakes](a-paused-copy-obeys-a-late-handover.md). A copy that dies between the order and its record [leaves no key](a-dead-copy-takes-its-orders-key.md).
