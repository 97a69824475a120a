# Many tokens together overwhelm an OPC UA server

**Showed.** The items that 64 tokens could take came to twice the server's memory. Forty viewers who took 65,000 each had the server drop connections, and so did forty who read 30,000 points over and over, an operator's among them.

**Cause.** Each token had a share, large enough for a whole line, and nothing limited the sum of the shares. Four busy tokens could also fill the server's one thread.

**Fix.** One rule for each kind of memory (`opcua/src/quotas.rs`): a token has a little of its own, and borrows the rest from a common stock, which has an end. What is beyond that gets a refusal that names it.
A token pays more for the thread's time for each other that is busy, so that all together get half.

**Test.** `forty_viewers_who_take_every_item_that_they_can_leave_an_operator_its_own`, `the_items_of_any_number_of_tokens_fit_in_the_servers_memory`, and those in `quotas.rs` and `shares.rs`. The bytes of an item, a reference and so on are estimates.
The forty readers were run once by hand, on a busy host: all 40 of the operator's writes were saved, the slowest in 1.1 s.

At first two tokens could take every item, which left a third no room for a whole line. What a token has beyond a whole line now comes out of 200,000 that all share, as it did before: `three_tokens_that_take_every_item_that_they_can_leave_two_others_a_whole_line_each`.

**Cost.** A token is no longer sure of room for a whole line: the server cannot tell who is greedy from who is large, so the first to come are served. Busy clients are slower beside each other.
So `four_such_tokens_leave_another_a_whole_line` is expected to fail. To take items back from the greediest token has not been tried.
