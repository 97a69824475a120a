# A TLS goodbye makes an old write new

**Found by** an outside test.

**How it showed.** A client sent two requests to a frozen copy, gave up with `close_notify`, and shut the valve at another copy. The first copy woke, and opened the valve.

**Cause.** A request was dated by its socket's last byte, which was the goodbye, and only TCP's own end counted as hanging up. With a second request in its buffer, the server reads no further.

**Fix.** A connection can look ahead in its TLS (`daemon/src/http/goodbye.rs`). It does so before any change is begun, and while a write waits.

**Test.** `a_client_that_has_hung_up_is_seen_without_a_turn_of_its_task`, with the goodbye both read and unread.

**Cost.** A lock that is never contended, for each read and write of a TLS connection.

**What failed.** Two cheaper ideas were dropped. Taking any unread byte for a goodbye would fail clients that send requests in a row. Knowing an alert by its length depends on the client's padding.
