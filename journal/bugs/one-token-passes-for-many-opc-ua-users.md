# One token passes for many users of an OPC UA server

**Showed.** One viewer's token closed three of an operator's four connections, and held twice the monitored items that a token may.

**Cause.** The server tells users apart by their passwords. The copy also takes a *bound* token, which can be spelled in any number of ways, and each spelling got a user's shares.

**Fix.** The server takes only whole tokens, as the guide always said. Those have one spelling.

**Test.** `a_token_must_be_shown_whole_and_so_counts_as_one`.

**Cost.** A client that showed a bound token as its password is refused.
