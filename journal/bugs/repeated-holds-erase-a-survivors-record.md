# Repeated holds erased a survivor's record

**Found by** an outside test.

**Showed.** Under a token, 250 repeats of a hold overran the unsaved lines. The record lacked a step's end, said that it was whole, and a later resume opened that feed again.

**Cause.** The room for unsaved lines was counted for the first of each halt, and repeats took room without a bound.

**Fix.** A repeat is taken only while under 10 KiB is unsaved. The first hold, stop and abort still wait for nothing.

**Test.** `holds_that_are_repeated_while_nothing_is_saved_cost_the_record_no_line`.

**Cost.** After some sixty repeats without a majority, a hold's phase cannot be woken again until one is back.
