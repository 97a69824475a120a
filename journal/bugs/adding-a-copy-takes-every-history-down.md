# Adding a copy under TLS took every history down

**Found by** an outside test.

**Showed.** The older histories could not fetch from the new copy, and clients could not connect to it (`clients-cannot-trust-a-replaced-machine`). `baton check` then failed for good (`a-grown-plant-fails-its-check-for-good`).

**Cause.** The authority's certificate names the addresses, so a new address brings a new one. Nothing asked for it to be handed out. The check compared one authority with the several that an adapter trusts.

**Fix.** The command names every share that has changed, and `authority.pem`. The check looks for the copy's authority among the adapter's.

**Test.** `a_new_address_under_tls_has_every_share_that_changed_named_and_leaves_the_check_content`.

**Cost.** The adapters' hosts need their shares again.
