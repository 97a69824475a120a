# The journal names other alarms after the file is edited

**Showed.** The journal had one entry, `T-HIGH` at 90. An alarm was added before it in the file. The entry then said `T-LOW`, and two entries appeared
for changes that had never happened.

**Cause.** An entry saved its alarm's position in the file, and outlived that numbering.

**Fix.** A fourth family, `JOURNAL.ALARM*`, saves a hash of the tag. An entry whose alarm is gone shows as `(removed)`. An earlier release's entries
are read by position, and the first holder saves them again with their hashes.

**Test.** `an_entry_names_its_own_alarm_after_the_file_has_been_edited`, `an_entry_of_an_earlier_release_is_read_by_position_and_then_given_its_name`.

**Cost.** 500 more written points on a line that has alarms. If the alarms are reordered in the very stop that upgrades the line, its old entries are
still misnamed.
