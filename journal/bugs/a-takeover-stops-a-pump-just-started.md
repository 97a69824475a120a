# A takeover stops a pump just started

**Found by** an outside test.

**Showed.** A paired rack showed writes 400 ms late. A pump was started, and was stopped and tripped if the holder or the writer changed before that showed.

| In 20 rounds | Before | After |
|---|--:|--:|
| A planned handover | 19 | 0 |
| The holder is killed | 18 | 0 |
| A planned switch | 4 | 0 |

**Causes.** There were two.

- Each turn begins with a look at the outputs, also under a new holder that keeps the writer. That look believed a reading that only lagged behind the gateway's own write, which [a read-back had learnt not to do](a-slow-rack-stops-a-pump-just-started.md).
- The holder asks the old writer's account whether a device may lag. It took only a statement that fitted that gateway's newest report. Just after it has stood down there may be none, and none counted as "does not lag".

**Fix.** The look uses the read-back's rule. The holder goes by that gateway's last statement, and with none takes it that any device may lag.

**The first fix went too far.** It took only a statement of the gateway's present life, and left "may lag" standing for an actuator that no Modbus device lists, which is every one in the simulator.
A watchdog's trip then passed for a late showing of a recent command, and in seeds 2336 and 2665 of 3,000 a valve leapt from 0 to 1.5% and 1.2%. Both are pinned.
A device that really may lag still cannot be told from one that has tripped, if its output left the safe value within the last second.

**A wrong guess.** We first blamed a loop whose output goes to and fro, since a late reading of it can look prompt. The switch still failed with every loop in manual.

**A third cause** was left, in 5 of 32 starts just after a writer had frozen. A new writer does not know its partner's last writes. One of those put a loop's output at its safe value, showed late, and passed for a reset.
A reset spares no output, so a loop's no longer counts while another reads as running.

**What remains.** If every output reads as safe in that moment, nothing tells it from a reset, and the pump trips.

**Test.** `a_takeover_stops_no_pump_whose_start_has_yet_to_show`, for the first cause, and `one_loops_output_that_reads_as_off_is_no_reset_while_another_runs` for the third. The second is a race that only the runs above have shown: the simulator has no device that lags.
