# A second read-back drops a saved move

**Found by** `a_switch_at_a_slow_rack_neither_drops_a_move_nor_undoes_it`, on a host so busy that its rack often missed its 100 ms.

**Showed.** A valve at 60% was told to go to 20%, and stayed at 60% with `.MAN` at 20 and no alarm. Its rack was silent for half a second.
With a rack that answered up to one request in six late, and stalled once near each move, this befell 2 moves of 32 in one run and 3 in another.

**Cause.** Control made a move again only if the device had been out of reach in the scan just before it was found elsewhere.
A device that misses one request and answers the next is read back between two scans, so no scan has it out of reach.
A trace of the loop showed the move made again after the outage, and dropped 200 ms later at a second read-back of the old position.

**Wrong guess.** That the holder of a pair believes any read-back when no command has been finished for 2 s. It does, but the trace showed the drop two scans after the switch's read-back had been dealt with.

**Fix.** A move is made again at every read-back that finds the valve elsewhere, until its device has stayed in reach of one gateway for 2 s.
To make it again does not restart those 2 s, or a device that limits its output would be given the move for ever. An order to rest ends the wait.
The second run then lost no such move. It still lost three that were to open a shut valve (see below).

**Cost.** A move at the device itself is overruled if it comes within those 2 s.

**Still so, by design.** A move for more ends at `action_deadline_ms`, and is not made again if the valve is found in its safe state, where a watchdog may have put it.
So the test that found this still needs a rack that answers. Its failed run had outages of several seconds, and its diagnostics cannot tell the deadline from this bug.

**Tests.** `a_move_outlasts_every_read_back_from_before_its_delivery`, and `a_device_that_stays_in_reach_and_keeps_another_position_is_believed_in_the_end`.
