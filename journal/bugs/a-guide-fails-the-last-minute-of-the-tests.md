# A guide fails the last minute of the tests

**Showed.** `scripts/test` could not pass: the page on what the fixes cost named three commits, which guides may not.

**Cause.** That rule was checked among the scripts' tests, after all of Cargo's. Whoever changed a guide ran only `--test documents`.

**Fix.** The page leaves the commits to its raw runs. The rule is checked with the other rules for documents, and the Python tests, which take seconds, run first.

**Test.** `guides_name_no_commits`, which refuses all that the Python test did.

**Cost.** None.
