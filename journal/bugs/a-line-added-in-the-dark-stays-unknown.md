# A line that was added while the others were down stayed unknown to them

**Found by** reading the code.

**How it showed.** The new line was later given a rack. An older copy of the directory then gave the same rack to another line.

**Cause.** The others were told of a line only at the moment of its addition.

**Fix.** They are told again whenever a line takes a device. If none is in reach then either, that rests on `--isolated`, or on their being stopped in this very directory. No running node could then tell the new line from another plant.

**Test.** `lines_that_were_down_when_another_was_added_hear_of_it_before_it_gets_a_device`.

**Cost.** One more request to each copy of the other lines, when a device is added.
