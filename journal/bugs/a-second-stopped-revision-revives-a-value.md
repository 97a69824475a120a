# A second stopped revision revives a value

**Found by** reading the code.

**How it showed.** A setpoint of 90 was narrowed to 60 by `apply --stopped`, and the line ran on 60. A second `apply --stopped` widened the span, and the 90 came back, of which the plan said nothing.

**Cause.** A stopped revision saves nothing, so the 90 only reads as 60. The next revision of the running line saves the 60, and a stopped one cannot.

**Fix.** None yet, and none was built. The copies could save the 60 when they start. But a write that nobody has asked for would beat an absent survivor's, [as renewals once did](a-respelt-unit-drops-a-survivors-write.md).

**Test.** `a_second_stopped_revision_revives_a_value`, which is expected to fail.

**Cost.** None.
