# A stale copy said that no alarm stands

**Showed.** The holder listed two alarms. A copy that was cut off, or whose disk was full, answered `GET /v1/alarms` with an empty list and nothing to mark it. Beside a full disk, one in
eight loads of the console chose that copy and said "No alarms."

**Cause.** The list was made of the points' values, without their quality. The console guessed the quality from `spare`, which only a cut lowers.

**Fix.** The list has a `quality`, and the overview an `alarm_quality`: the worst of the points that hold the alarms' states. The console shows it, says "No alarms" only if it is `good`,
and leaves a copy whose alarms are stale for one whose are not. The answer is still 200, since without a majority the last known list is all that an operator can get.

**Test.** `a_copy_that_lacks_saved_writes_calls_its_alarms_stale_and_raises_one_of_its_own`, and the console's story `hung_disk`.

**Cost.** Two new fields. While one gateway is away the whole list is `stale`, and the plant's page asks each of that line's copies.
