# A stop that was repeated just after a blackout was not given

**Found** by an outside test of the clients.

**Showed.** A batch was stopping when its line blacked out. `baton batch stop`, repeated as the line returned, exited with 0. The batch stayed held, and its quench never went on. It was seen twice, with no script.

**Cause.** Read in the code: a copy calls an order taken, and writes nothing, if the record shows the state that it asks for. Until control is back and has saved its hold, the record still says `stopping`.

**Fix.** Where the record said `stopping` or `aborting` already, control's own `.STATE` must say so too, and not be stale. Otherwise the order is written, and is not taken until one of the two shows that.

**Test.** `a_stop_that_is_repeated_in_a_blackout_is_not_taken_on_the_old_records_word`.

**Cost.** A stop that is repeated while the gateway is down fails after 10 s, as a first one does.
