# A slow watcher or broker got old values as good and fresh

**Showed.** A watcher that took 25 kB/s got a reading 7.8 s after its successor was saved, `good`, with an age of 71 ms. Behind a broker that took 30 kB/s, Sparkplug stamped a value
5.8 s after its successor was saved, and it arrived 21 s after.

**Cause.** Both made their next message whenever the socket would take it, and a socket takes megabytes. While the adapter waited for the broker, its own watch backed up too.

**Fix.** Neither makes a message until the kernel has sent all that came before. If round trips take 100 ms more than their shortest, it also waits until at most 4 KiB is unacknowledged,
which keeps a queue from forming in a router.
The adapter reads its watch while it waits. The three figures are now 0.3, 0.2 and 2.6 s, of which the last is the time that the messages take to pass.

**Test.** `nothing_waits_in_the_copys_socket_for_a_watcher_that_is_slow` and `nothing_is_queued_for_a_broker_that_is_slow`.

**Cost.** While round trips are that much longer, messages of over 4 KiB come at most once in each. When a fast link suddenly fell to 25 kB/s, one reading came 1.4 s after its successor was saved.

**Tried.** At first it always waited for the acknowledgement. With round trips of 600 ms, watchers got a third of their events. With 2% loss as well they heard nothing for up to 2.5 s, at which the console
gives a copy up, since no later event showed that the end of one was lost. Now that is about a second, as it was before either rule:
`a_long_event_need_not_be_acknowledged_before_the_next_is_made_if_no_queue_has_been_seen`.

## What remains

A program that reads more slowly than its link delivers has a queue in its own receive buffer: `a_watcher_with_a_large_buffer_of_its_own_is_given_nothing_old`.
Its kernel acknowledges each event whether or not the program has read it, and need not narrow its window until the buffer is nearly full. Until then the copy sees the same from
a client that keeps up and from one that does not, and it owes the first every event. Only the client can close this, by reading all that has come before it acts.

## Telling the reader

Each event now has `sent_ms`, on the copy's clock from the watch's first event. Baton's client merges old events with those behind them, for up to 500 ms, and what is still over a second old is shown as `stale`.

| Way to judge the lag | Why not, or why |
|---|---|
| A wall time in each event | Hosts' wall clocks may differ by any amount |
| Elapsed time minus `sent_ms` | A clock that is 10% slow looks a second behind every ten seconds |
| The same, forgiving a fixed share of all time | A reader that is 10% too slow is never caught |
| Forgiving a quarter of the time spent *waiting* for an event | Taken. A reader with a queue never waits. Over 100 events, one that is 10% too slow shows 2 s, and a drift of 20% shows none |

A link or proxy that delivers at over 80% of the copy's pace passes for drift. The copy's own check of its socket covers links.
The tests are `a_slow_reader_falls_behind_and_a_drifting_clock_does_not`, `batons_own_watcher_knows_that_it_is_behind_and_skips_what_has_grown_old` and `a_value_turns_stale_while_the_events_that_arrive_are_old`.
