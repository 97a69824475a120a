# Stops with no key push out keys

**Found by** an outside test of the fixes.

**How it showed.** A repeated write is made again, if over 16,000 stops have been written since the first, with keys or without.

**Cause.** The service makes up a key for each stop, and those share the room of the clients' keys.

**Fix.** None yet, and none was tried. Made-up keys need room of their own.

**Test.** `keyless_stops_push_out_keys`, which is expected to fail.

**Cost.** None.
