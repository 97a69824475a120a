# A gateway's old outputs read `good` when it is heard again

**Showed.** A gateway was cut off for 5 s, and its pump went safe. At the heal every copy gave `.STATE` as running, `good`, with an age of 0: for 0.2 s,
or for a second if only the gateway's own packets got through.

**Cause.** The holder learns from the next scan that a command was committed. After a cut that is seconds later, and it showed that state as new.

**Fix.** It shows a committed state only if it computed that within `max_input_age_ms` and two cycles, which is longer than any round trip that can carry commands.

**Test.** `an_output_from_before_a_gateway_was_cut_off_is_not_good_when_it_is_heard_again`.

**Cost.** None.
