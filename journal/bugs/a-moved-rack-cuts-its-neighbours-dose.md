# A moved rack cuts its neighbour's dose

**Found by** an outside test.

**How it showed.** A rack with `turn` moved to another pair. That pair switched after 0.3 s, which cut a dose on its other rack.

**Cause.** The writer waits two leases before it [begins a lap](a-moved-rack-refuses-its-new-pair.md). Meanwhile its account called the writes failed, so the spare looked better.

**Fix.** They count as untried while the rack shows a higher number and a lap is yet to come. The status still shows the fault. Forgetting every refusal of a new device would have hidden a rack that is locked.

**Test.** `the_wait_for_a_lap_is_a_fault_but_no_reason_to_switch_unless_no_lap_will_help`.

**Cost.** None.
