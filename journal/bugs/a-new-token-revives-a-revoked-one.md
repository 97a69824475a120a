# A new token brought a revoked one back

**Found by.** An outside test of the operator's commands.

**Showed.** The plant's directory was put back from a backup. After the next `token add`, the revoked token wrote at all three copies.

**Cause.** The list here was numbered by the clock, and the copies took the higher number.

**Fix.** [A list names those that it was made from](../decisions/a-token-list-names-its-ancestors.md), and the commands first fetch the copies' own.

**Test.** `an_old_directory_adds_a_token_and_undoes_nothing_that_was_done_since` and `a_list_that_knows_nothing_of_a_revocation_counts_neither_as_a_request_nor_as_a_file`.

**Cost.** One request to each copy before a change of tokens.
