# Stops with no key push out keys

**Found by** an outside test of the fixes.

**How it showed.** A repeated write is made again, if over 16,000 stops have been written since the first, with keys or without.

**Cause.** The service makes up a key for each stop, and those share the room of the clients' keys.

**Fix.** A made-up key bears a mark, and such keys have a room of their own in the log's state and at the holder. A survivor does not count them among its clients' keys. Leaving a stop without a key was no way out, since the holder knows its entry by that.

**Test.** `only_clients_keys_push_out_a_clients_key`.

**Cost.** One more part of the state in protocol 15, which is as large as the clients' keys at most. Until an upgrade is finished there is one room, since copies of 0.2.0 must reach the same verdicts.
