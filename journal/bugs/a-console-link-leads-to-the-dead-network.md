# A console link leads to the dead network

**Found by** an outside test.

**How it showed.** With network 1 down, `baton console` printed a link to it.

**Cause.** The link always has a copy's first address.

**Fix.** None yet, and none was tried.

**Test.** `a_console_link_leads_to_the_dead_network`, which is expected to fail.

**Cost.** None.
