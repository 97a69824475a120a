# Changes of many lines stalled each other

**Found by** [benchmarks of sixty lines](../decisions/measuring-the-whole-plant.md#runs-that-gave-no-figure). An apply failed with "no answer: operation timed out", and a change of copies did not end in its time.

**Cause.** The command stepped all its lines on one thread. While one parsed, synced a file or slept for the lock on the plant's lists, the others' requests and deadlines ran out. One line's failure also dropped the others in the middle of a step.
Where lines did have threads, all polled for that lock, each parsing the manifest a hundred times a second, and an unlucky one gave up after 10 s.

**Fix.** `apply`, `replace` and `upgrade finish` give each line a thread, and the connections another. Threads queue for the lock, so only one polls, and its 10 s cover one step.

**Test.** `a_line_that_waits_for_the_plants_lists_holds_up_no_other`. The queue has none of its own.

**Cost.** Up to a thread for each line, on the operator's machine.
