# A recipe can travel twice

**Open. Found by** [a story with other draws](the-tails-of-a-takeover.md#which-draws-were-run). The holder fetches a recipe from the leader while its writer sends it too.

**Tried.** The story searches every third seed, and allows 48,000 bytes for each copy.

| Change | First seed that fails | Bytes |
|---|---|---|
| None | 273 | 55,201 |
| A writer turns to no further copy when one seems blocked | 273 | 55,201 |
| A holder gives the others as long to bring an entry as a standby does | 546 | 56,680 |

The last mends that run and not the kind, and makes [a late start](recipes-can-delay-a-start.md) later. Neither was kept.

**Not built.** The holder could tell the writer to stop once the leader's answer has begun. Output would then wait longer whenever that answer stalls.

**Test.** `a_recipe_never_goes_to_the_holder_from_two_copies` is expected to fail.
