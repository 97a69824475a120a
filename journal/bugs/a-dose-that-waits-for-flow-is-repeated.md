# A dose that waits for its flow is repeated

**Found by** a second reading of the tests.

**How it shows.** A phase times 30 s of feed while a meter shows flow. A blackout comes after 22 s. The operator says what was fed, and resumes. The phase feeds for 30 s more: 51.9 s in all.

**Cause.** After a blackout a phase [counts again with its feed shut](../decisions/a-dose-is-an-interval.md), for as long as it has already fed. Nothing flows then, so its timer stays at zero.

**A wrong guess.** A timer that waits for its pump's command was suspected too. It gives 30.1 s.

**Wider than it looked.** A plain hold did the same, since `T(Flow > 20.0, T#30s)` is reset by the first scan without flow. A guard against no flow failed the phase while it counted again.

**Fix.** A phase whose count a shut feed has stopped [counts again under the readings of its last feeding](../decisions/a-dose-is-counted-again-as-it-was-fed.md), and its timers stand until the flow is back. Six kinds of logic now give 30.0 to 30.5 s.

**Test.** `owners/recounts.rs`, and the generated stories of `owners/feeds.rs`. On real processes, `so_does_one_whose_timer_waits_until_its_valve_reads_open`.
