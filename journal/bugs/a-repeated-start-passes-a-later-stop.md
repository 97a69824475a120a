# A repeated start passes a later stop

**Found by** an outside test.

**How it showed.** The copy that `baton set P1.CMD=1` had chosen lost the others. Somebody saved a stop 0.7 s later. The pump started a second after that, and the command said `saved`.

**Cause.** The command repeated the write at another copy, which dated it by its arrival.

**Fix.** A repeat says how old its write is, in `baton-age-ms`. The copy remembers how the log stood then (`points/src/replica/timeline.rs`), dates the orders by that, and adds the condition that no point has been written since. The log judges both under the write's key, so a first try that lands late gets the same verdict. See [the decision](../decisions/a-write-is-dated-once.md).

**Test.** `points/src/replica/tests/repeats.rs`, with and without an election in between, and `a_repeat_says_how_old_its_write_is` for the client.

**Cost.** A repeat is refused if somebody else has written one of its points meanwhile, unless it has a stop. A copy that has started since the first try leaves it to another.
