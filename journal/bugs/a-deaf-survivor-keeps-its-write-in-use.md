# A deaf survivor keeps its write in use

**Found by** the simulator: seed 31010814.

**How it showed.** A majority had returned and showed the saved value, but the valve followed a survivor's unsaved write for as long as that survivor was heard and heard no copy.

**Cause.** Control waits to drop such a write while any copy says that it is saving its own. The survivor said so, though it could save nothing.

**Fix.** It says so only while it has a leader or hears a majority.

**Test.** `control_goes_back_to_the_saved_value_beside_a_survivor_that_is_heard_and_hears_no_copy`.

**Cost.** None.
