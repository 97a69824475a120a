# No machine could be replaced under a site's own authority

**Found by.** An outside test of the operator's commands.

**Showed.** `replace` asked for `authority.key`, which the guide says to remove, even for a gateway.

**Cause.** Any change of nodes in a plant with TLS demanded that key.

**Fix.** Only a new copy needs it, and only if the listed authority is the plant's. Otherwise the command names the `tls.pem` to provide.

**Test.** `under_a_sites_own_authority_nodes_move_and_the_certificate_to_provide_is_named`.

**Cost.** None.
