# With a long cycle, output took over 2 s to resume

**Showed.** When the holder lost one gateway, output returned after 2.6 s with `cycle_ms = 300`, and after 4.2 s with 500. The check accepted both.

**Cause.** Failure detection counted all its patience in cycles, and the check assumed that a takeover takes one lease and one cycle.

**Fix.** A gateway repeats its scan and its complaint between cycles, so the response timeout and the patience with one link or one claimant no longer grow beyond what they are at 100 ms. The check refuses a cycle over 200 ms, one under 10 ms, and a `hold_ms` under 2 s. Simulated under congestion, a cycle of 200 ms was late in 13 of 60 takeovers from a lost gateway before, and in none of 240 after. A cycle of 2 ms left the line dark.

**Test.** `with_the_longest_cycle_output_resumes_within_two_seconds_on_a_congested_network`, `timing_under_which_a_sound_line_would_falter_is_refused`.

**Cost.** A line with a longer cycle must be given a shorter one before it upgrades. Nothing changes for cycles of 10 to 100 ms.
