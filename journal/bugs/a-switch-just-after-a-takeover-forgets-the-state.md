# A switch just after a takeover forgets the state

**Found by** the simulator.

**Showed.** In seed 52100420, with `Pairs`, the spare began from the blank state, though its holder had the last one.

**Cause.** A successor's first steps each began from the state that it inherited. It had sent two when it gave up the writer, and could not know which was obeyed.

**Fix.** Behind a pair, each rests on the one before, as later steps do. Waiting for the old writer's word was not built, since a dead one gives none.

**Test.** `a_spare_goes_on_exactly_from_a_successors_second_step`.

**Cost.** If a takeover's first commands are all lost for `max_input_age_ms`, a pair may wait a scan longer than a single gateway.
