# A complete step's valve stays open

**Found by** a developer, while fixing [the plain case](a-complete-steps-output-keeps-its-feed-open.md).

**How it showed.** A valve followed an output that its phase had left true. A program behind another gateway read that too, and the valve stayed open through the next step.

**Cause.** The output may be [a verdict](a-verdict-is-erased-for-the-next-step.md), which its reader still needs.

**Fix.** Only for [readers behind the same gateway](a-follower-zeroes-what-a-program-reads.md). Any other would need a second value of the point, in each calculation and between sections.

**Test.** `a_complete_steps_valve_shuts_though_a_program_reads_its_output_from_afar`, in `crates/control/tests/line/owners/chains.rs`, is expected to fail.
