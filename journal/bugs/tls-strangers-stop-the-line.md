# Connections with no token stopped a line

**Showed.** Nine hundred connections to each of two copies sent TLS key updates, and no request. Output stopped for 16 s. With one copy down, 48 KiB on each
failed a write. A viewer's connections could do the same.

**Cause.** The replica was one task among those of the connections. Each of these read 128 times before it gave way, which in key updates is 50 ms, and the replica
waited behind all of them. A token's rate did not help, since it counts only requests.

**Fix.** Connections take turns (`daemon/src/http/turns.rs`). One stops reading after 0.25 ms. Strangers together get 4 ms, and so do all tokens that have a rate;
then every other task runs before they go on. Those that wait are taken by address, or by token, in rotation, so a newcomer does not stand behind a flood. Another thread for strangers
would have left the viewer's way open.

**Tried.** At first a newcomer from the flood's own address passed only those strangers whose turns had taken long. On an overloaded machine, where any turn may, its write waited over a second and
was refused. Now it passes those that have sent more than 8 KiB, read or not.

**Test.** `strangers_who_send_key_updates_keep_no_write_from_its_majority`, `viewers_who_send_key_updates_keep_no_write_from_its_majority`.

**Cost.** A few readings of the clock in each turn. While a token without a rate keeps a copy busy, the others get a smaller part of its time than before. Neither was measured.
