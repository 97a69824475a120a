# With most ceilings lost, the status advises reconnecting connected copies

**Showed.** Two copies of three had lost their ceilings and kept their point logs. Nobody drove, and the status said to start or reconnect copies that had all answered.

**Cause.** It listed the copies that do not vote, in words about copies that do not answer.

**Fix.** `379ee99` made it name only the silent ones. If there are none, it says whose ceilings are lost, and gives the `baton arbiter grant --reseed` that ends the wait. [An earlier entry](../decisions/late-reviews.md) still listed it as open.

**Test.** `a_line_that_has_lost_most_ceilings_starts_again_as_its_status_advises`, on real processes.

**Cost.** None.
