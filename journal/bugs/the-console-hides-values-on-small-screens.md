# The console hid values on small screens

**Found by** an outside test, which operated a plant in Chromium.

**It showed** as two hidden columns at 1280 px. On a phone, boxes covered SP and OUT, tabs overprinted each other, and Acknowledge was off the screen.

**Cause.** Fixed columns, and cells that never wrapped.

**Fix.** They wrap or stack. On a phone, Points leaves out the kind and the small trend.

**Test.** `values_and_buttons_can_be_seen_on_a_small_screen`.
