# A console link leads to the dead network

**Found by** an outside test.

**How it showed.** With network 1 down, `baton console` printed a link to it.

**Cause.** The link always has a copy's first address.

**Fix.** The link has the address at which the copy answered. So has the one in `processes.json`, when that is renewed.

**Test.** `a_console_link_leads_to_the_address_that_answered`.

**Cost.** None.
