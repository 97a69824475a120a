# An earlier plant's disk replaced saved values

**Showed.** A plant was made afresh under the same names, and one copy started on its disk from the earlier plant. A saved 10 became that plant's 99 at every copy, with the quality `good`.

**Cause.** A disk was known by the names of its line and node alone, and the earlier plant's counters were higher.

**Fix.** `init` draws an identity for each line, and `rotate` keeps it. It is in `points.log`, `ceiling`, `fence`, `positions` and the gateway's log. A node refuses any of them that has another, or that has none when its line has one. Plants that an earlier release made have [an entry of their own](an-old-plant-took-another-old-plants-disk.md).

**Test.** `any_file_that_an_earlier_plant_of_the_same_name_has_left_is_refused`, `a_point_log_is_refused_by_another_plant_and_by_a_line_whose_copies_have_been_reordered`.

**Cost.** The heading of `points.log`, in format 4. The node stays down until somebody moves the directory away.
