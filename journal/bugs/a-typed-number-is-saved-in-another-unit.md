# A typed number was saved in another unit

**Found by** an outside test, which operated a plant in Chromium.

**It showed** as "Saved 70 °C" for a point that a revision had just put in °F.

**Cause.** A write's condition named only the point's version, and the page learned of a revision up to a second late.

**Fix.** A box remembers the field for which its first key was typed, and refuses the number if the unit is now another. A write also sends that unit as `as`, for the line to judge. A stream's first event of a new revision ends the page's old catalog.

**Test.** `a_number_is_refused_if_its_unit_changed_while_it_was_typed` and `a_number_is_refused_if_its_unit_changed_while_it_was_on_its_way`.
