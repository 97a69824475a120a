# A viewer kept every new client out

**Showed.** A viewer held 1,124 silent connections, and showed its token on ten a second. An operator's new connections got no answer in 4 s.

**Cause.** While strangers are at their limit, the listener waits for as long as some of them show tokens. One token in each pause kept it waiting for ever.

**Fix.** Only a token without a rate makes it wait on, since only such a one may have a crowd of connections. Asking for an eighth of the strangers in each pause would not do:
a viewer's rate allows just that many.

**Test.** `a_viewer_who_shows_its_token_amid_silent_connections_keeps_no_operator_out`.

**Cost.** If over 1,024 clients whose tokens have a rate connect at once and stay silent for over a second, some are closed and must connect again.
