# A switch undoes a move at a slow rack

**Found by** an outside test.

**How it showed.** At a rack that takes over three cycles for a command, a valve that was shut just before a switch stayed open, or opened again, in 5 switches of 8.

**Cause.** A writer that is always writing sent no receipt, so the holder took the spare's reading for somebody else's move.

**Fix.** The writer [says which command its devices have taken](../decisions/a-saved-move-is-the-last-word.md).

**Test.** `a_switch_at_a_slow_rack_neither_drops_a_move_nor_undoes_it`.

**Cost.** One more field in a paired gateway's reports.
