# A flood of doses keeps every copy from starting

**Showed.** After 60,000 doses in a minute and a blackout, each copy panicked at every start: "another thread of this node is stuck".

**Cause.** Replaying the log told the drive thread to pursue each dose, and then that it had ended. The queue between the threads took 65,536 waiting items to mean a stuck receiver, though they had come in one turn.

**Fix.** An action's last record is replayed first, so one that has ended causes no notice. And every queue now counts the turns in which it grew while its receiver took nothing, instead of its items. A burst is bounded by the state that it comes from.
A sender that is behind looks for room every millisecond: at one ring of 256 for each tick, a large burst would have taken most of a minute.

**Test.** `a_line_with_all_the_actions_that_it_can_remember_says_so_and_comes_back_from_a_blackout`, `a_burst_of_any_size_arrives_whole_and_in_order`.
