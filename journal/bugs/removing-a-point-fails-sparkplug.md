# Removing a point failed Sparkplug

**Found by** an outside test.

**It showed** as 2 s with nothing published, and a false `SYS-ADAPTER`, after most revisions that removed a point.

**Cause.** The copy ends a watch that has lost a point at once, and the adapter learns of the new catalog only at its next report. It took the end for a failure.

**Fix.** After a failed session whose farewell got through, the adapter asks whether its copy runs a later revision. If so, it waits for that catalog and begins the next session.

**Test.** `a_sparkplug_host_is_told_a_new_unit_before_any_value_in_it_and_a_removed_point_is_no_trouble`.

**Cost.** Trouble with a frozen copy is reported half a second later.
