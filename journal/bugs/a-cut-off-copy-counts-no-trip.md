# A copy that was cut off counted no trip, and called that good

**Found** by an outside test of the clients.

**Showed.** A standby was cut off, and a pump tripped. That copy gave `SYS.TRIP` = 0 and `SYS.STOPPED` = 1, both `good`.

**Cause.** A count's quality went only by the age of the copy's own look over the line.

**Fix.** A count is `stale` if the copy is out of step, or was at that look, unless it is a survivor.

**Test.** `alarms_and_their_counts_are_stale_while_they_cannot_be_known`.

**Cost.** The last copy of a line that has truly stopped gives `SYS.STOPPED` = 1 as `stale`. It cannot tell that from being cut off.
