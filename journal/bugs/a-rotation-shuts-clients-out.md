# A rotation replaced the authority unasked, or shut out an older plant's clients

**Showed.** Both came with [replacing the authority](an-old-certificate-outlasts-a-rotation.md). On a plant of one line, `baton rotate --line 1` replaced it, although the guide says otherwise.
And in a plant that an earlier release made, `curl` with the plant's `authority.pem` could no longer connect after an ordinary rotation.

**Cause.** The rotation guessed from the number of lines that there was no `--line`. The earlier releases' certificate says that no authority may stand below it, so clients do not follow it to its successor.

**Fix.** The choice is passed in. An ordinary rotation keeps the key of such an authority, writes it a certificate without that limit, and says that clients need this before the next. `--after-theft` replaces it at once, since every client needs a new token then anyway.

**Test.** `rotating_the_only_line_by_name_leaves_the_authority`, `an_earlier_releases_authority_goes_on_serving_until_its_clients_could_get_a_new_one`, `after_a_theft_an_earlier_releases_authority_is_replaced_at_once`.

**Cost.** In such a plant, other clients than ours accept old certificates for one ordinary rotation longer. The command says so.
