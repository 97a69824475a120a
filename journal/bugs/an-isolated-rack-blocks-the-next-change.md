# An isolated rack blocks the next change

**Found by** an outside test.

**How it showed.** A dead rack was removed with `--isolated`. The next, unrelated edit wanted that flag again.

**Cause.** A person's word lasted for one command.

**Fix.** The deed keeps it. It serves every later edit that gives those devices to no other gateway.

**Test.** `a_rack_that_never_answers_is_removed_only_on_a_persons_word`, and `a_dead_gateway_that_was_declared_isolated_blocks_no_later_edit`.

**Cost.** A word that is given only after `apply` has failed takes a revision number.
