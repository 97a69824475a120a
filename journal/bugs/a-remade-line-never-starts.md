# A line that was removed and added again never started

**Found by.** An outside test of the runbooks on several machines.

**Showed.** Each node said that "it is for another plant".

**Cause.** The guide's `rsync` deletes nothing, so the old line's revision was still in each share.

**Fix.** A revision of another identity is passed over, by every reader and before numbers are compared.

**Test.** `a_revision_of_an_earlier_line_of_the_same_name_is_passed_over`.

**Cost.** None.
