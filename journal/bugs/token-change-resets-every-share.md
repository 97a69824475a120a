# A change to one token gave every other its shares anew

**Showed.** A viewer held its 256 connections. After `baton token add` for someone else it got 256 more.

**Cause.** Every token's account was made anew whenever the file changed, while open connections and watches drew on the old ones.

**Fix.** A token whose name and grant are unchanged keeps its account.

**Test.** `a_token_is_held_to_its_rate_and_its_connections_and_others_are_not`.

**Cost.** None.
