# A gateway was stopped before its rack had taken the safe values

**Found by.** An outside test of changes to a running plant.

**Showed.** The rack was silent for 4 s. `apply` succeeded, and the pump ran on.

**Cause.** The command slept for a second, and asked nothing.

**Fix.** The gateway [tells what it still owes](../decisions/a-change-counts-on-the-nodes-word.md), and the command waits for that. So does any revision that only removes an output.

**Test.** `a_gateway_is_not_stopped_until_its_silent_rack_has_taken_the_safe_value` and `a_rack_that_never_answers_is_removed_only_on_a_persons_word`.

**Cost.** One small datagram a second from each gateway to each copy. Removing a dead rack needs `--isolated`.
