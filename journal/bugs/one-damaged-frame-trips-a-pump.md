# One damaged frame trips a pump

**Found by** an outside test.

**How it showed.** One bad CRC held a heartbeat up for 1.17 s, with a watchdog of 1 s that `baton check` took.

**Cause.** A miss on a bus cost three timeouts, and the check allows for two.

**Fix.** It now costs one and a half, since no rest has to prove anything. See [Whose answer it is](../decisions/whose-answer-it-is.md).

**Test.** The serial tests show that the shorter rest misreads nothing. The time itself is a speed, so the outside script was run again instead.

**Cost.** None.
