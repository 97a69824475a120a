# The audit left out a log that was a symbolic link

**Showed.** One gateway's log was a link to a disk of its own. `baton audit plant` did not read it, and passed a breach.

**Cause.** The search did not follow links to directories.

**Fix.** It follows them, enters each real directory once, and reads each real file once. A `clock.json` above the link applies. A link that leads nowhere fails the audit.

**Test.** `a_linked_log_is_read_once_and_on_the_clock_of_the_place_that_links_to_it`, `a_link_that_leads_nowhere_may_hide_a_log_and_fails_the_audit`.

**Cost.** None.
