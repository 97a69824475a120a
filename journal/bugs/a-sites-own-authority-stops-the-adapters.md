# Adapters stayed down after a change to a site's own authority

**Found by.** An outside test of the operator's commands.

**Showed.** They lived on their old connections until a reboot.

**Cause.** Each has the authority in a file of its own, which the guide never had refreshed.

**Fix.** The guide has the step, `baton adapters`, and `baton check` fails until it is taken.

**Test.** `under_a_sites_own_authority_nodes_move_and_the_certificate_to_provide_is_named`.

**Cost.** None.
