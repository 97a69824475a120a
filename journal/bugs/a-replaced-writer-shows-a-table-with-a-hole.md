# A replaced writer shows a table with a hole

**Found by** a developer, in the code, while tracing seed 31065337. It has not been seen in a run.

**How it would show.** A copy shows a paired sensor with a version, and then with none. That breaks G6.

**Cause.** A gateway that changes over has no reading of a sensor that is new or has a new unit, until its next scan. A writer that has not heard of its replacement goes on publishing, above its partner's era.
A page that it sent before that scan would replace the partner's at a copy.

**Fix.** A paired gateway publishes nothing between changing over and its next scan.

**Test.** `a_paired_gateway_sends_no_page_between_a_change_of_unit_and_its_next_scan`, which failed without the fix.

**Cost.** After a revision, a pair's sensors can be shown one receipt later, which is 0.2 s.
