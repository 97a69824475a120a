# A change that is cut short bars the arbiter

**Found by** an outside test.

**How it showed.** A change of copies was cut short just after a step, and the majority was lost. `arbiter grant` asked for a newer `revision`, which no directory had, and the line stayed dark.

**Cause.** `apply` writes a step to the plant's files only at its next look at the line, which needs a majority. The copies also take the last step by themselves.

**Fix.** The request carries the survivor's signed revision. An arbiter that does not know the survivor's nodes goes by that, if it is later than its own and the line's public keys verify it. It writes nothing.

Writing each step sooner would have left a gap, and missed the copies' own step. Ignoring the number of the voters would have missed a new gateway.

An arbiter that is kept elsewhere needs `public-keys.toml` for this, and its refusal says so. A survivor on 0.2.0 gives no revision.

**Test.** `the_arbiter_learns_of_new_nodes_from_a_restarted_survivor_but_only_by_the_plants_signature`.

**Cost.** Once a line's nodes have changed, a request holds its configuration.
