# Tests read half of a package

**Found by** a run of all the tests.

**How it showed.** Three tests of deployment failed with "unexpected end of file" in `baton.deb`.

**Cause.** The walk through the runbooks runs in a process of its own, which built the package again in the same place.

**Fix.** Each process builds it under its own name, and renames it.

**Test.** Those of `deployment`, run together.

**Cost.** None.
