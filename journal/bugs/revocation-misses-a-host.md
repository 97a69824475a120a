# A token was called revoked, and still worked at one copy

**Showed.** The copying of shares failed for one host. `baton token revoke` said "is revoked", and the token went on writing through that copy. A second try said that there was no such token.

**Cause.** The command believed the exit status of the copying, and the guide's loop gave only that of its last host. No copy was asked.

**Fix.** It asks every copy for the fingerprint of its tokens (`GET /v1/tokens`), and fails with the names of those that do not confirm. The name stays on a list until all have,
so the command can be repeated, while a mistyped name is still an error. The guide's loop fails if any host did. So that this does not keep anyone from making a token,
`baton token add` shows the new one before it reports such a failure.

**Test.** `a_revocation_that_misses_a_host_fails_names_it_and_can_be_repeated`.

**Cost.** On several machines, a revocation fails while any copy of its lines is down or runs an earlier release, and if nothing has copied the shares. It still takes effect wherever they have arrived.

## A frozen copy

**Showed.** On one machine, `revoke` succeeded while a copy was frozen. As that woke, the revoked token read and wrote there.

**Cause.** A copy that gave no answer was taken to be stopped, and so to read its tokens before it serves.

**Fix.** Only a copy whose port refuses a connection is. That no connection was made is not enough, since with TLS a frozen copy looks so too.

**Test.** `a_revocation_does_without_the_word_of_a_stopped_copy_but_not_of_a_frozen_one`.

**Cost.** A revocation fails while a copy is frozen, and must be repeated.
