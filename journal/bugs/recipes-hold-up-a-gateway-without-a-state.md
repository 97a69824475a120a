# A stream of recipes holds up a gateway that has no state

**Showed.** In simulation, on a congested network, a copy was elected just after a cut of its links had healed, while batches of thousands of values were being written at several copies. A gateway that had no state got only holds, for 3 s.

**Cause.** With no state to go on from, control starts from the saved settings, so the new holder must first have a snapshot from each of a majority. Those carry every write that it has missed, and share its links with the batches that are still being written.
Large messages are paced so as not to fill a queue. A gateway that has its state does not wait for this.

In a story of this on the congested network, with a recipe of 5,000 values every 300 ms, the wait was 2.7 s or more in each of 12 runs. With one a second it was at most 1.35 s. With 2,500 values every 300 ms, 1 of 12 was late.
On the healthy network it was at most 120 ms, even with ten recipes a second.

**Fix.** While something large is arriving, a new holder also asks each copy for a *preview*: the saved values of only those points that control uses. They go to control, and only [a survivor](a-survivor-ignores-a-write-after-a-preview.md) shows them.
A large pending batch is only named if it is still left to its writer, and that writer's own answer then says whether it was saved. Any other comes whole. `points/src/replica/preview.rs` has the argument. The same story now waits 1.2 s at most.

**Test.** `a_stream_of_recipes_does_not_keep_a_restarted_gateway_waiting_for_a_new_holder`. Its judge checks that control starts from no older setting than was saved.
The judge used to demand every saved point of a refresh, and failed seed 7732892 for a recipe that no block reads. It now leaves out the recipes, which it knows from the simulator's own setup, but only at a copy that has had a preview.

**Cost.** Two more messages. Such a holder's control can use a saved value a few seconds before that copy's own clients are shown it.

**Later.** If the holder that died was itself writing a recipe, nobody can say that it was not saved, so it came whole from each copy that held it. 3 of 144 such runs were late, by up to 0.3 s.
Now it comes once, [in slices from all of them](many-writes-in-a-blackout.md#outlines), and the slowest of 1,500 runs waits 1.9 s (`a_stream_of_recipes_whose_writer_dies_does_not_keep_a_restarted_gateway_waiting`).
