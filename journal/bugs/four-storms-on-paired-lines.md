# Four storms on paired lines

Four of 1,200 seeds failed with `--hazards Pairs Noise NamedNetworks Flapping Logic RealState LargeBatches`. Each was traced through its messages. The stories are in `pairs/several_faults.rs`.

**1175: a valve leapt from its safe state.** The writer reported a watchdog's trip, and the step that took it up was dropped unobeyed. The holder switched to the spare, stepped on a scan from before the trip, and switched back.
The dropped command was still among those that may explain a read-back, since they are bounded only by the newest name. It explained the shut valve to a state that had never heard of the trip. By hand, 32 of 48 timings showed it.
The cure is for `Outputs` to forget, whenever a command is sent, those that are later than the lineage's anchor and no longer in flight. With it none of the 48 fails, the seed runs as before up to the bump and then passes, and so does the simulator's whole suite.

**867: an old state passed for exact.** The new holder's clock had run at ten times its rate for a second, so the dead partner's last lease seemed older than the other's state. G9 needs clocks within 10% there, which the simulator's judge does not allow for.
By hand, the start is approximate at 0 and 10%, and wrongly exact at 900%. [The order of the leases](../decisions/a-silent-spare-is-left-out.md) has since mended it.

**152: output was 0.3 s late.** A restarted partner's floor was above the new epoch, so no fence of that epoch could reach it. `Pair::inherit` still took its word to be on its way, and waited the half second.
By hand, output returns after 2,193 ms over a round trip of 60 ms, and after up to 2,883 ms on the congested network. Simply not to wait might make a start approximate that would have been exact, so that was not tried. This cause is read from the messages, the code and the timing, and no cure has confirmed it.

**187: output was 0.2 s late.** A returning holder's leftover scan made it keep its old writer's state, and discard the newer one. That had just been mended, with the story `a_returning_holder_does_not_prefer_the_state_of_the_writer_that_it_once_had`. With both cures, the seed runs as before up to that takeover, and passes.

**Recipes.** [The late takeovers under recipes](../decisions/pacing-the-log.md#what-remains) were counted again: 9 of 800, the worst after 2,423 ms, with a median near 950. Their test takes up to 800 draws, and stops at the first that is late.

The wait for a restarted partner has since been mended. A new holder waits for no gateway whose floor is above its epoch, since that one takes no fence of it.
