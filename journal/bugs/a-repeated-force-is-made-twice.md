# A repeated force was made twice

**Found by** a reading of the code.

**How it showed.** A force, a release, a shelf, a handover or a batch's hold that was sent again made a second record, and undid whatever had been done since.

**Cause.** Only writes used their `Idempotency-Key`.

**Fix.** All of these, and acknowledgements, now carry their key in their entry. An append that loses a race for its line leaves its key free, since its copy makes it again.

**Test.** `made_once` crosses each changing route of the OpenAPI document with a delay, a repeat, a revision, a token and a restart. It fails for a new route until that has a case.

**Cost.** Those keys count only once an upgrade is finished. A handover's key is saved with its record, just after the answer.
