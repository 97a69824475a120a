# A complete step's valve stays open

**Found by** a developer, while fixing [the plain case](a-complete-steps-output-keeps-its-feed-open.md).

**How it showed.** A valve followed an output that its phase had left true. A program read that too, and the valve stayed open through the next step.

**Cause.** The output may be [a verdict](a-verdict-is-erased-for-the-next-step.md), which its reader still needs.

**At first there was no fix.** It would need one value of the point for the valve and another for the reader. That was [tried for readers behind the same gateway, and undone](a-follower-zeroes-what-a-program-reads.md): the next step heated with no water.

**Fixed by a redesign.** [Equipment has declared owners](../decisions/equipment-has-declared-owners.md). A complete step owns nothing.

**Test.** `what_a_phase_asks_of_a_program_by_an_output_or_a_point_ends_with_its_work`, in `crates/control/tests/line/owners/chains.rs`.
