# A lone history cannot check its clock

**Found by** reading the code.

**It shows** as samples under a wrong time, if a clock is wrong while too few other histories answer.

**No history can tell at the time.** These two look alike to one that hears no other:

1. Its clock was an hour slow, and is put right at noon.
2. Its clock was right, and leaps an hour at eleven.

To keep the old time misdates the first, and to take the new misdates the second. Not to record loses both.

**Not built.** Samples could be moved once the others answer again. That would change answers that have been given, and the past never changes.

**That argument used too little.** The two cases look alike only to a history that has never heard another clock.

- Its copy hears the other copies' clocks twice a second, whether or not their histories run. Each feed now carries those, and they count when too few histories answer.
- A history whose time a majority has confirmed knows that the first case is not its own. It goes on by the steady clock, and passes over the step. That clock now counts through a suspend.
- Until it is confirmed, and after a step that nobody can check, it says that it is not sure of the time. That raises its alarm, so the records keep when it was so.

**What remains.** A history that starts with no other machine in reach has one clock, and follows it: a step is then most likely the first setting after a boot. And a virtual machine that is paused while alone has a steady clock that stood still, so its true step is passed over.
Both are announced, and end when a copy is heard. A gateway's clock was not used. It would be a second witness only if it is on another machine, and no gateway sends its time of day. Since one could, that part is the known issue `a-lone-history-asks-no-gateway`.

**Tests.** `a_step_of_one_clock_misdates_nothing_though_no_other_history_answers`, and the two that follow it.
