# A stolen TLS key stayed in use

**Found by** an outside test.

**Showed.** With a site's own authority, `baton rotate --after-theft` left each `tls.pem`, and did not say so.

**Cause.** It had only the words for `--line`.

**Fix.** Only the site can make those certificates, so the command and the guide's steps say to replace them.

**Test.** `after_a_theft_the_certificates_that_only_the_site_can_replace_are_named`.

**Cost.** None.
