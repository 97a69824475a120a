# A halt with two limits is not saved

**Found by** an outside test of the fixes.

**How it showed.** One point trips a pump above 5, and a motor at another gateway above 50. With that gateway and a copy down, a write of 10 stopped the pump after 1 s, and got 503. Release 0.2.0 saved it at once.

**Cause.** The value halts one motor and frees the other, so it waits for [witnesses](../decisions/a-write-has-witnesses.md).

**Fix.** A write's halts go straight to the holder once a copy has been silent for 40 ms, and the holder says that it does not drive a gateway which the write needs. That holds for a stop among other values too.
To send every waiting halt at once would split batches whenever one copy is down.

The write still cannot be answered "saved". That is the limit `a-lifting-write-needs-witnesses`, since two histories look alike to the majority. In both, the silent copy is a survivor that drives the silent gateway, and takes a write of 60.

- It took the 60 first. A saved 10 must then stand.
- It takes the 60 afterwards. The 10 must then not clear that interlock.

**The answer.** The 503 still blamed the majority, and did not say that the stop had acted, since the holder waited for every gateway that reads the point. It now waits only for those at which the value may halt something. An expression, a program or a limit that can be moved counts as that.

**Test.** `a_halt_that_has_acted_says_so_though_the_gateway_of_a_higher_limit_is_away`, `a_halt_acts_at_once_though_its_write_could_lift_another_and_gets_no_witnesses`, and `a_halt_that_frees_another_motor_is_saved_while_only_a_copy_or_only_that_ones_gateway_is_away`. They replace one that asked for "saved".

**Cost.** None.
