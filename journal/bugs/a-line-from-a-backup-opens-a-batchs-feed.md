# A line from a backup opens a batch's feed

**Found by** an outside test.

**It showed** as a feed that stayed at 80% for good, in a line that was made from a backup of the middle of a 3 s charge. The resin kettle heated itself, empty, to 90 °C.

**Cause.** A backup has the values that phases assigned, but not the batch that owned them, so the new line's sweep saw no lost owner.

**Fix.** A backup lists the units that had no batch both before and after its values were read. In every other unit, `init` halts whatever a phase can set going. An older backup lists none, so it is doubted.
To halt them in every unit was simpler, but would put an idle kettle's loops in manual. To give a setpoint the file's first value would break the promise that such a line never drives on those, so its loop goes to manual.

**Test.** `a_line_from_a_backup_does_not_go_on_with_what_a_batch_had_set_going`, in `crates/baton/tests/commands/founding.rs`.

**Cost.** One more key in a backup, and two more requests.
