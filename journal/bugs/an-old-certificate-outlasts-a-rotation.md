# Browsers and other programs trust a stolen certificate after a rotation

**Showed.** After `baton rotate`, OpenSSL still verified a copy's old certificate against `authority.pem`. A thief who also had the copy's address could pose as it.

**Cause.** The authority never changed, and few clients read a revocation list.

**Fix.** A rotation of the whole plant replaces the authority. The old one signs a certificate for the new, which the copies send with their own, so clients with the old `authority.pem` notice nothing. The file itself is replaced in the last step, when every copy has its new certificate.
A client that has the new file refuses all that the old authority signed. One that has been told nothing cannot: to it the thief is what the copy was yesterday.

With `--line` the authority stays, as the arbiter's key does, and the command says so. Sixty lines, one after another, would otherwise make a chain that no client follows.

**Test.** `after_rotations_an_old_authority_still_serves_and_the_new_one_refuses_a_stolen_key`, with `curl`, and `nothing_else_that_a_host_has_had_outlasts_a_rotation`.

**Cost.** Up to four more certificates in a handshake. Clients need the new file within four rotations. An authority of an earlier release allows no chain, so it is [replaced only by the second rotation](a-rotation-shuts-clients-out.md), or after a theft. We rotated such a plant twice by hand: its commands and adapters carried on, and `curl` needed the new file.
