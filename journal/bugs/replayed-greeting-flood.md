# One recorded greeting, repeated, passed the flood filter

**Showed.** A stranger sent a holder one recorded greeting 4,000 times. Its drive thread read and answered them all, where it reads under 300 forgeries.

**Cause.** A greeting is what proves a session new, so an old one is authentic too. Only datagrams that were dropped counted toward the filter.

**Fix.** Every greeting counts. The filter admits the line's nodes, so their own do no harm. The same hello is also answered only once in 10 ms; each is limited
by itself, so replays cannot use up the answer that a restarted peer needs.

**Test.** `a_stranger_who_repeats_a_recorded_greeting_is_filtered_out`, `a_flood_of_one_greeting_is_answered_once_and_keeps_no_restarted_peer_waiting`.

**Cost.** None.
