# A turn ignores its device's limits

**Found by** an outside test.

**Showed.** `turn` passed `baton check` beside `single_writes`, and was written as six registers at once.

**Cause.** Nothing compared the keys.

**Fix.** The file is refused. A number that was written in pieces could pass through values that fence the wrong writer.

**Test.** `a_turn_is_refused_for_a_device_that_could_not_take_it_in_one_write`.

**Cost.** Such a file must be changed before an upgrade.
