# A batch's record hides a force

**Found by** an outside test of the console.

**How it showed.** With the kettle's thermometer forced to 90, the record said "Reached 90" of a kettle at 17 °C, and nothing of the force. An operator's stop of the stirrer was missing too.

**Cause.** A record had only the unit's own alarms.

**Fix.** It has a line of the kind `upset` for each force, bypass, trip, lost device and order by hand, on the unit's equipment and whatever its phases use.

**Test.** `the_record_has_each_force_bypass_trip_and_order_by_hand`.

**Cost.** A new form of line, which only protocol 15 stores. A word of state for each subject.
