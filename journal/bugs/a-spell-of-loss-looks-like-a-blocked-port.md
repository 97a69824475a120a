# Loss looks like a blocked port

**Showed.** With new draws, `no_link_is_called_blocked_for_loss_or_congestion` failed: ten pings in a row were lost.

**Cause.** A link in doubt was pinged only when something else woke the copy, about every 90 ms, and not every 60.

**Fix.** While a link is in doubt, the copy sets a timer, and so tries it 16 times. A spell of loss of a whole second would still pass for a blocked port.

**Test.** That story. The timer's first version woke for a ping that was no longer due, and seed 30376 caught the thread spinning.

**Cost.** None in health.
