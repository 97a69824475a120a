# A program that faulted was rolled out to every line

**Showed.** A revision's program divided by zero after half a second. `baton apply` watched the first line, found it `healthy`, and stopped the stirrers of all three.

**Cause.** Health looked only at nodes, links and devices.

**Fix.** A copy's status has `stopped_logic`: each program that has stopped other than by hand, and each batch that a phase's fault has held. Any makes the line `degraded`. It is apart from `waiting`, and `status --wait` passes over it,
since a runbook that restarts nodes must not wait for a latched program's operator. The first line is watched for three seconds, since a bad input stops a program after two. A fault that comes later is not caught.

**Test.** `a_revision_whose_program_faults_goes_no_further_than_the_first_line`.
