# A fast clock calls a short dose done

**Found by** an outside test.

**How it showed.** With the gateway's clock 40% fast, a dose of 20 s ran for 14.3 s, and was `done`.

**Cause.** Each two answers of a copy, 500 ms apart, were allowed 200 ms anew.

**Fix.** A copy also compares the whole dose, and vouches for no more once the clocks have parted by 400 ms and a thousandth. With 200 at first, a dose of 1 s between clocks that were 10% fast and 10% slow was `unknown`. To allow the 10% of the leases would have called 22 s `done` for 20.

**Test.** `pairs/doses.rs`, `a_long_dose_is_done_only_if_its_gateways_clock_keeps_pace_with_the_copies`.

**Cost.** A long dose is `unknown` if every copy's clock runs at another rate than the gateway's.
