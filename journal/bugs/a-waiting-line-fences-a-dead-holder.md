# A line set to `wait` fences a dead holder

**Showed.** With `STORY_DRAWS=15`, `a_line_set_to_wait_does_not_take_a_dead_holder_for_one_that_has_lost_some_gateways` had output back after 584 ms, before the old lease could have ended.
That is safe, but it is not what the line's file asks for.

**Cause.** A holder that still drives some gateways is fenced even on such a line, so a candidate remembers having seen that. If one gateway complained before the others, the campaign began for its sake,
while the others' last reports still told of commands. The candidate remembered those after it had found that the holder had failed.

**Fix.** It forgets them when its suspicion turns from lost gateways to a failed holder. Any later sign that the holder drives counts as before.
A holder that dies when a gateway has already gone without it for some 400 ms is still replaced for that gateway's sake, and fenced.

**Test.** `a_line_set_to_wait_does_not_fence_a_holder_that_died_just_after_it_had_lost_a_gateway`, where output was back after 504 ms.

**Cost.** Those takeovers wait out the lease, like the line's others. It was one in 1,500 on the busy and saturated networks.
