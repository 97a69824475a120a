# Trusting one OPC UA client's certificate trusts a stranger's too

**Showed.** A stranger put a real client's thumbprint in its own certificate's common name. The guide's `mv rejected/*THUMBPRINT*` then moved both files.

**Cause.** The library names a file `COMMON NAME [THUMBPRINT].der`, so a stranger chose most of the name.

**Fix.** We file a rejected certificate under its thumbprint alone, and rename those that an earlier release filed. Trusted ones are found by their content, so they stay trusted under any name that ends in `.der`. Whoever used the old command should look through `trusted/` once.

**Test.** `trusting_a_certificate_by_its_thumbprint_trusts_no_look_alike`.

**Cost.** A file's name no longer says whose it claims to be. With `client_certificates = "any"` nothing is filed any more.
