# A revocation on a stopped line was lost

**Found by.** An outside test of an earlier fix.

**Showed.** In a directory from a backup, `token revoke` succeeded. Once started, every copy took the token.

**Cause.** The command trusted a stopped copy to read the file, but a copy now prefers [a list that the file knows nothing of](../decisions/a-token-list-names-its-ancestors.md).

**Fix.** Commands catch up from the copies' disks too. A stopped copy counts only if the new list replaces that on its disk.

**Test.** `a_restored_directory_revokes_a_token_of_a_stopped_line`.

**Cost.** None.
