# A start that closely follows a stop is taken back

**Showed.** At 10% loss, a stop was saved at one copy, and a start 4 ms later at another. About once in 150 times the motor stayed off, and `.CMD` went back to 0.
The same could befall a reset after a lock-out or a trip, an acknowledgement, and a change of mode or a manual move after a latch.

It went the other way too. A start was held up at a copy that was cut off, and a stop was then saved at copies that had not heard the gateway lately. When the start landed, the motor ran.

**Cause.** An order was dated by the last scan that its own copy had heard of. So the dates of two writes said more about who had missed scans than about which came first.

**Fix.** The date is now settled when the order's version is reserved (`points/src/replica/stamps.rs`). Control is unchanged, and so is what is saved.

- Copies pass on the gateway's newest stamp with each write that bears on its orders, control's own included, and with each answer to a query for one. So an order is dated no earlier than what its client can have seen, less the time that an answer took to come.
- From a stamp that came after the order, the copy counts back on its own clock. That holds even if the gateway's clock has stood still. In case its own has, it takes no later date than the stamp that it had, and the least that can have passed since on the gateway's clock.
- An order outranks a stop, a lock-out, a reset or a change to manual only if some copy of its majority had heard of that first. That copy says how long ago. If that may be over two cycles after the order was given, the order is dated before it. No gateway's clock comes into this. Only if that copy has restarted since, or a copy's clock has stood still, is it left to the dates alone.

**Test.** `a_start_just_after_a_stop_stands_though_its_copy_has_missed_some_scans` and the eight after it, in `stories/orders.rs`. `on_a_bad_network_each_start_goes_by_its_permissive_and_none_expires` failed with 5 draws of 16, and now with none.
In a trial with random cuts, queues and delays on four networks, 31 of 485 quick restarts were taken back before, and 19 of 1,626 after. Each of those 19 was at a copy that heard a peer late. None of 1,998 earlier starts undid a stop.

**Found in review.** The first form of the fix had four faults, each of which now has a test.

- It counted on by the *most* that can have passed. A copy that had missed 3 s of scans, and was then frozen with its clock, dated a reset over half a second late, and that undid a later trip.
- It told only of stops and lock-outs. Where the majority had missed scans, a held-up start passed for later than a reset, and a held-up move for later than the change to manual.
- It told of three halts for each gateway. With 16 gateways an answer then outgrew a datagram, and was never sent. A message now tells of 16 in all.
- A stop's query that had waited in a queue looked new, so a start that was given seconds after that stop was taken back. The writer's later heartbeats now show how old it is.

**Cost.** Protocol 10. A byte in each query and its answer, 20 to 75 for each gateway in those that bear on orders, and one more datagram for each order to each copy outside its quorum.
A start that follows a stop closely is now taken back if its copy's peers are heard over two cycles late, even where the gateway is heard on time.
An order that waits that long for its version, while any motor of its gateway is stopped elsewhere, is dated by that stop's copy, and so as much too early as that copy was behind.

**Tried.** Allowing four and a half cycles let earlier orders undo stops. The order of versions cannot decide alone, since a start that is held up gets its version late.
A second date, counted on from the last stamp, was not needed: it would trust the gateway's clock not to have stood still, and help only against stops.

**Still open,** as `a-quick-restart-is-taken-back`, when the start's copy hears the other copies late, by about two cycles. No fix is possible. In one run all that C hears takes 600 ms, and it is given a start 50 ms after B's stop
(`a_start_just_after_a_stop_stands_though_all_that_its_copy_hears_is_late`, which is expected to fail). In another all that C says takes 600 ms, and it was given the start 550 ms before the stop
(`a_start_just_after_a_stop_looks_like_an_earlier_one_from_a_copy_whose_every_word_is_late`). Every node gets the same messages at the same readings of its own clock, and in the second the motor must stay off.
If only the copies are heard late, it cannot be told from an earlier start at a copy whose words are late, beside a majority that hears the gateway late.

It can also still happen at a copy that has missed the gateway's scans, if it waits seconds for its majority. The date then loses up to a fifth of that wait, or of the time for which it had heard no stamp from anybody, since with clocks as far apart as they may be, the order would indeed have been that much earlier.
