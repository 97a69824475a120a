# Trends and their exports misstated the past

**Found by** an outside test, which operated a plant in Chromium.

**It showed** in four ways. A slow browser clock drew a jump that never happened. A hole from a cut-off was never filled. 80 L/min became 80 m3/h after a revision. A CSV had no units, and no value for a steady point.

**Cause.** The page dated its own samples by the browser, used history only before the first of them, and exported only changes.

**Fix.** The page keeps the line's time, from the `Date` of each answer. History fills every stretch that the page did not know. A sample in an earlier unit is not drawn, and is exported with that unit. An export begins with the values in force.

**Test.** `a_trend_goes_by_the_lines_clock_and_not_the_browsers`, `history_fills_the_hole_in_a_trend_whose_browser_was_cut_off`, `the_past_is_never_drawn_or_exported_in_a_later_unit` and `an_export_has_units_and_the_values_in_force`.

**Cost.** A CSV has a third column for each point, and a byte-order mark.
