# A token that a stolen host has seen still works after a rotation

**Showed.** An operator's token was sent to one copy as `curl` sends it. It still worked after `baton rotate`, so whoever had that host kept it.

**Cause.** A rotation replaced what a host holds, and not what it is shown.

**Fix.** `baton rotate --after-theft` also replaces every token, with the same rights, prints the new ones, and fails unless every copy confirms it. It spares none: only the stolen host knows which it has seen whole, and it may lie.

A rotation without that flag leaves the clients' tokens, and says so. It cannot do otherwise and also leave a running plant's clients undisturbed: a client and a thief send the same bytes, so no copy can accept one and refuse the other. Only the operator knows whether there is a thief.

**Test.** `nothing_else_that_a_host_has_had_outlasts_a_rotation`, `after_a_theft_each_token_is_replaced_by_one_with_the_same_rights`.

**Cost.** After a theft, every client is refused until it has been given its new token.
