# A survivor's first write is answered, and ignored

**Showed.** A survivor had missed a start and a setpoint. A client's stop got 202 just as the token began, while the gateway's long datagrams were being lost. The pump ran on.

**Cause.** A survivor numbers its writes above all that it has seen. It sees what control has used only in the gateways' states, and took writes before those had come.

**Fix.** A write of a point that such a state uses waits for its version until the state has come. A gateway that does not answer is waited for only for `max_input_age_ms`.
Writes then [give way to what the survivor has missed](../../docs/points.md#a-survivor), as before.

**Test.** `a_survivors_first_write_outranks_what_is_in_a_state_that_it_is_still_fetching`, which fails without it.

**Tried.** One wait for all writes, of at most 5 s for the other gateways' sake. A state that was held up for longer brought the bug back.

**A second reading** found two gaps, which are closed:
- A waiting write could be numbered after a newer one that shared a point with it and had no need to wait. It is now refused (`a_write_that_waits_for_a_state_does_not_replace_a_newer_one_that_had_no_need_to`).
- A copy whose disk named no plant yet dropped all that control said before `Survive`, and so did not wait (`a_survivor_waits_for_the_states_though_its_disk_names_no_plant`).

**Cost.** A write at the start of a token can wait half a second, or get a 503 while a state is held up. That holds for its whole batch, and for an interlock that other gateways read too. Their own motors can still be stopped one by one.
