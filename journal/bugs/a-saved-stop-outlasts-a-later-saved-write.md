# A saved stop outlasted a later saved write

**Fixed.** Test: `a_write_that_follows_a_slow_stop_takes_effect` in `stops_on_two_roads`. It stalls the disks for 0.94 to 1.5 s, with and without waiting for the answer.

**Found by** an outside test.

**How it showed.** On slow disks a stop took just over a second, and got 200. Its client opened the valve again, and got 200. The valve stayed shut, under a listed override. A row of OPC UA writes over a slow link did the same.

**Cause.** The slow stop also went round the log. Nothing tied that override to its entry, and a stop outlasts any entry until the log has been told of it.

**Fix.** Both have one key, and the entry ends the override. See [the decision](../decisions/a-stop-has-one-identity.md).

**Why the tests missed it.** The stories either saved a stop at once, or never. The model had no stop on both roads.

**Cost.** A key for each stop that has none.
