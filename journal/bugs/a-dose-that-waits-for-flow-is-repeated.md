# A dose that waits for its flow is repeated

**Found by** a second reading of the tests. It is still open.

**How it shows.** A phase times 30 s of feed while a meter shows flow. A blackout comes after 22 s. The operator says what was fed, and resumes. The phase feeds for 30 s more: 51.9 s in all.

**Cause.** After a blackout a phase [counts again with its feed shut](../decisions/a-dose-is-an-interval.md), for as long as it has already fed. Nothing flows then, so its timer stays at zero.

**A wrong guess.** A timer that waits for its pump's command was suspected too. It gives 30.1 s.

**Fix.** None yet. Control knows that it kept the feed shut and that the count stood, so it could hold and say so.

**Test.** `after_a_blackout_a_dose_whose_timer_waits_for_its_flow_gives_just_the_rest` is expected to fail. It has not been shown on real processes.
