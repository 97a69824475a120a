# A revision that was being taken up passed for another file

**Found by** a developer, during the copies' own last step of a change of copies.

**How it showed.** For a second the status said that a copy "started from another line.toml", and advised restarts.

**Cause.** The digest that nodes compare includes their revision, and every difference had the same words.

**Fix.** If a node names another revision, the status and `SYS-FILES` say that, and advise waiting. The line still counts as degraded meanwhile.

**Test.** `a_node_that_has_yet_to_take_up_a_revision_is_not_said_to_have_another_file`.

**Cost.** None.
