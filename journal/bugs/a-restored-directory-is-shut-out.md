# A directory from before its own token was revoked was shut out

**Found by.** An outside test of an earlier fix.

**Showed.** It had `plant.key`, but could revoke nothing, and `status` got 401.

**Cause.** Only a living token could fetch the list that [the next must follow](../decisions/a-token-list-names-its-ancestors.md).

**Fix.** A command reads the list from the copies' disks, and makes itself a token under a free name. Keeping its own would undo a revocation, and taking the old name would shut another directory out. It is still shut out if no copy's disk is on its machine.

**Test.** `a_restored_directory_whose_token_was_revoked_gets_another`.

**Cost.** Even `token list` may write a new token to `processes.json`.
