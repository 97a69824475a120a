# A stream of recipes holds up a gateway that has no state

**Still open.**

**Showed.** In simulation, on a congested network, a copy was elected just after a cut of its links had healed, while batches of thousands of values were being written at several copies. A gateway that had no state got only holds, for 3 s.

**Cause.** With no state to go on from, control starts from the saved settings, so the new holder must first have a snapshot from each of a majority. Those carry every write that it has missed, and share its links with the batches that are still being written.
Large messages are paced so as not to fill a queue. A gateway that has its state does not wait for this.

In a story of this on the congested network, with a recipe of 5,000 values every 300 ms, the wait was 2.7 s or more in each of 12 runs. With one a second it was at most 1.35 s. With 2,500 values every 300 ms, 1 of 12 was late.
On the healthy network it was at most 120 ms, even with ten recipes a second.

**Fix.** None has been tried. To start on older settings would move machinery by values that a saved write has replaced. Writes could be held back while a holder waits, or the settings that control reads could be fetched first.

**Test.** `a_stream_of_recipes_does_not_keep_a_restarted_gateway_waiting_for_a_new_holder`, which is expected to fail.

**Cost.** None.
