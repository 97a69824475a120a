# The audit excuses gaps in which output was owed

**Showed.** [A holder that went deaf with a gateway](a-deaf-holder-with-a-gateway-is-replaced-late.md) left a gap of 2.2 s, and the audit found nothing wrong.

**Cause.** It owed output only if a majority reached every gateway that *any* copy reached. It also began the 2 s again when a node returned, or a handover was ordered, which no guide says.
And the simulator called every deep queue a severe network, though the line itself might have filled it.

**Fix.** Only a gateway that some possible holder reaches must be reached by the majority. A return and a handover excuse nothing. A story can say that its deep queue has room for the line, and G4 is then judged.
One seed in 40 now has commands and a state of a real size.
At first that raised a false alarm, in about one seed of 1,500: a holder whose link to its voters came back within the 2 s did not count as possible, though it drove the one gateway that only it reached.
So a gateway that is still being driven must be reached too (`no_takeover_is_owed_that_would_leave_dark_a_gateway_that_is_being_driven`).

**Test.** `a_gateway_that_only_a_minority_reaches_excuses_no_gap_at_the_others` and `a_nodes_return_or_a_handover_in_mid_takeover_excuses_no_gap`. Neither change to the audit failed any of 4,500 new seeds, 1,500 of which had a real state.

**Cost.** None. The storm's deep queue is still excused, since it is too slow for the larger lines.
