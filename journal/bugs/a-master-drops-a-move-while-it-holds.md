# A master dropped a move while it held

**Found by** an outside tester, by reading.

**It showed** as a valve that reopened after tracking or a force, though the master's `.MAN` had been set to 0 meanwhile.

**Cause.** A master or an outer loop in manual held its output through an interruption, but showed *initializing*, in which it took no `.MAN`.

**Fix.** Whenever it holds, it obeys. While a device below is out of reach it obeys only downward, so that no order for more lies in wait.

**Test.** `a_valve_goes_only_where_it_was_asked_to_whatever_has_interrupted_its_loops`, in `crates/control/tests/line`.

**Cost.** None.
