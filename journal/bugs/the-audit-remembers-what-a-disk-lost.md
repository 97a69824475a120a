# The audit held a survivor to what it had lost with its disk

Seed 9026576 said "the survivor b has `T1-RCP0002` = 48, after 254", and we listed that as a wrong answer. It was the audit's mistake. The product has not changed.

| Time | At a5c510f7 |
|---|---|
| 2.49 s | 48 is saved, as entry 72. Copy b shows it. The gateways' states stop at entry 71 |
| 2.51 s | The other three copies go down |
| 4.12 s | b loses its disk |
| 5.91 s | b becomes the survivor. A real arbiter asks for `--accept-lost-disk` here |
| 6.72 s | b takes 254, as a write that follows entry 71 |
| 7.94 s | A majority is back. b has `value` 48, and `unsaved` 254 |
| 8.23 s | The merge loses to entry 72, and the conflict is logged. b has `value` 48 |

No `value` went back. An `unsaved` one gave way to a saved write that the survivor lacked, as the guide says that it does.
It must: with nothing on its disk, b cannot tell an entry 72 that it once showed from one that a hidden majority saved after 6.72 s, and that one has to win.

The audit excuses such a write if the survivor had missed the saved one. It judged "missed" by when the copy first showed the value in the whole run.
It now counts from the copy's last loss of a disk. A copy that shows the value again from its new disk is held to it as before.
G7 said "all that it has seen" with no such condition, and now states it.

The story `a_survivors_write_gives_way_to_one_that_it_showed_and_then_lost_with_its_disk` failed with the same message under the old audit. Its twin, with a sound disk, requires the survivor's write to win.
The `merges` model finds this same history in 7 steps, if it is told to judge as the old audit did.
