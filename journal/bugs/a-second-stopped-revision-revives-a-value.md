# A second stopped revision revives a value

**Found by** reading the code.

**How it showed.** A setpoint of 90 was narrowed to 60 by `apply --stopped`, and the line ran on 60. A second `apply --stopped` widened the span, and the 90 came back, of which the plan said nothing.

**Cause.** A stopped revision saves nothing, so the 90 only reads as 60. The next revision of the running line saves the 60, and a stopped one cannot.

**Fix.** A copy whose log holds a value that does not fit has the log *fit* it: the 60 replaces the 90 under the same version. Readers have had the 60 all along, so nothing changes for them. The same goes for a survivor's write that is merged after a narrowing.
A write of the 60 was not built, since it would beat an absent survivor's, [as renewals once did](a-respelt-unit-drops-a-survivors-write.md). A fit with no guard would let a copy with an old share narrow a later write. So each names its revision, the log ignores one from an earlier, and a stopped revision is told to the log before any write under it.

**Test.** `a_second_stopped_revision_revives_no_value`. `every_short_history_of_renewals_fits_and_revisions_keeps_their_promises` plays all 100,000 histories of five such entries.

**Cost.** Protocol 15 has one more operation, and a flag in deeds. The first start after `apply --stopped` refuses writes for one commit. Nothing is fitted until an upgrade is finished, or on a line that has had no revision.
