# A far limit refuses an interlock

**Found by** an outside test.

**How it showed.** One point trips a pump above 50, and a motor at another gateway above 150. That gateway and a copy were down. A write of 100, together with another point, got 503, and the pump ran on. Release 0.2.0 saved it.

**Cause.** The value frees the far motor, so its write [waits for witnesses](a-halt-with-two-limits-is-not-saved.md). Written alone, it goes straight to the holder. Of a batch that has anything but halts, only stops, lock-outs and changes to manual do.

**Fix.** `baton check` refuses two limits on one point, since [the file defines a stop](../decisions/the-file-defines-a-stop.md). Two other ways were weighed, and neither was built:

- Send the value ahead by itself. Control would then save half a batch, and a setting, unlike a stop, may move other things that count on the rest.
- Have the holder trip the motor and leave the point alone. That is a new kind of halt, with a pin and a reset of its own.

**Test.** `interlocks_that_disagree_or_have_a_point_in_an_expression_are_refused_with_the_edit`, and `a_batch_that_sets_an_interlock_stops_its_motor_though_an_absent_gateway_has_it_too`.
