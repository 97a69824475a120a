# A handover's record died with its copy

**Found by** reading the code.

**It showed** in no run. A handover is often the last thing before its machine is switched off.

**Cause.** The answer left before the record was saved.

**Fix.** An order is answered once its record is in the log, or after a second. A copy without a majority does not wait. Saving the record first would have recorded handovers that then failed.

**Test.** `a_handover_is_on_record_though_its_copy_dies_as_it_answers`. Without the fix it is a race, which we have not seen lost.

**Cost.** The answer to a handover or a switch comes one write later. The order itself does not wait.
