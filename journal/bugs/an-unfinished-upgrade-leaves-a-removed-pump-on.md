# An unfinished upgrade leaves a removed pump on

**Found by** an outside test.

**How it showed.** On protocol 14, removing a silent rack's running pump succeeded. A gateway that had let go, and then died, also blocked the next edit.

**Cause.** Gateways report the outputs that they still owe only from protocol 15 on.

**Fix.** Until then a gateway lists them among its faulty devices, which 0.2.0 understands, and the copies make the usual report of that. Refusing removals during an upgrade would have been simpler, but the guides allow them.

**Test.** `before_an_upgrade_is_finished_a_removal_also_counts_on_the_gateways_word`.

**Cost.** Such a removal takes a second longer. One from a rack that is faulty in another way needs `--isolated`.
