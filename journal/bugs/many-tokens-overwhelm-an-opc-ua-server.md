# Many tokens together overwhelm an OPC UA server

**Showed.** The items that 64 tokens could take came to twice the server's memory. Forty viewers who took 65,000 each had the server drop connections, and so did forty who read 30,000 points over and over, an operator's among them.

**Cause.** Each token had a share, large enough for a whole line, and nothing limited the sum of the shares. Four busy tokens could also fill the server's one thread.

**Fix.** One rule for each kind of memory (`opcua/src/quotas.rs`): a token has a little of its own, and borrows the rest from a common stock, which has an end. What is beyond that gets a refusal that names it.
A token pays more for the thread's time for each other that is busy, so that all together get half.

**Test.** `forty_viewers_who_take_every_item_that_they_can_leave_an_operator_its_own`, `the_items_of_any_number_of_tokens_fit_in_the_servers_memory`, and those in `quotas.rs` and `shares.rs`. The bytes of an item, a reference and so on are estimates.
The forty readers were run once by hand, on a busy host: all 40 of the operator's writes were saved, the slowest in 1.1 s.

At first two tokens could take every item, which left a third no room for a whole line. What a token has beyond a whole line now comes out of 200,000 that all share, as it did before: `three_tokens_that_take_every_item_that_they_can_leave_two_others_a_whole_line_each`.

**Then four tokens could still take every item,** and two or three the room for requests or references, since the first to come were served.

**Fix of that.** A token that is within an equal share takes back from whoever has the most: [a subscription, a connection or a session ends](../../docs/opc-ua.md#limits). Work that the library has begun cannot be ended,
so there a refusal leaves a claim, which the others' next requests must respect.

**Test.** `the_viewer_with_the_most_items_gives_an_operator_room_for_its_line_and_is_told`, `viewers_who_never_finish_browsing_do_not_keep_an_operator_from_it`,
`viewers_who_never_finish_their_requests_do_not_keep_out_an_operators_large_one`, `a_user_that_was_refused_its_share_gets_it_though_greedy_ones_ask_again_first`, `up_to_nine_such_tokens_leave_another_a_whole_line`.
Run once by hand: beside three viewers who took none of their large answers, an operator's read of 60,000 was refused, and served at its next try, 0.4 s later.

**Cost.** Busy clients are slower beside each other. On a full server, a sound client that has more than an equal share can lose a subscription, a connection or a session.

**Tried.** An equal share of items with no floor. A twelfth token then ends the subscription of one that watches just a whole line (`no_newcomer_takes_from_a_token_that_watches_a_whole_line_and_a_little_more` fails).
So viewers could cut off a SCADA system that was being served, which is worse than to refuse a newcomer.

**Still open,** as `greedy-tokens-crowd-an-opc-ua-server` (`eleven_tokens_that_watch_a_whole_line_leave_another_as_much`). Ten greedy viewers and ten sound screens send the same requests, and memory has an end, so either one of them or the newcomer goes without.
To take back places in queues was built and run on real processes: whoever had more than an equal share had its newest queues cut to two. Three viewers then all got queues of 100, where two of them had got one.
But an operator with 50,000 queues of ten, which the server had granted, got 2 of an item's 7 values where it had got all. OPC UA cannot tell a client that its queue has shrunk, but by the mark of an overflow once values are lost.
So viewers could make a historian lose changes, which is worse than to tell a newcomer truly that its queue is one. It was not kept.
