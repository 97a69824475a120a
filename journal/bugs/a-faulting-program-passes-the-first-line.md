# A program that faulted was rolled out to every line

**Showed.** A revision's program divided by zero after half a second. `baton apply` watched the first line, found it `healthy`, and stopped the stirrers of all three.

**Cause.** Health looked only at nodes, links and devices.

**Fix.** A copy's status has `stopped_logic`: each program that has stopped other than by hand, and each batch that a phase's fault has held. Any makes the line `degraded`. It is apart from `waiting`, and `status --wait` passes over it,
since a runbook that restarts nodes must not wait for a latched program's operator. The first line is watched for three seconds, since a bad input stops a program after two. A fault that comes later is not caught.

**Test.** `a_revision_whose_program_faults_goes_no_further_than_the_first_line`.

## Three ways round it

An outside test passed that watch three times. The list's edit left the first line as it was. An operator had stopped the first line's program, so the new code never ran. And the division by zero was in a calculation, whose valve shut on every line with no alarm.
The first two have one cause: the first line was taken to vouch for the rest, whatever it had been through.

| Option | Why not |
|---|---|
| Waves of 1, 2, 4, 8 and 12 | A harmless edit of the first line still lets a bad one reach two |
| Every line alone | Sixty lines take over three minutes of watching, for one edit |
| Try the new logic on each line's present values, in the plan | It sees one scan, and the story's fault came after five |
| **Each distinct edit goes to one line alone** | Chosen. Sixty different edits do take their three minutes, which is right |

A line vouches for an edit only if it took the same changes, its nodes apart, and none of its programs is stopped. Every line is now watched, and not only the first.
The watch also fails if a calculation that some block reads has no value, unless it had none before. That is no part of health, since a ratio to a flow of zero is ordinary. A single line is not watched, and gets a warning for what has failed at once.

**Tests.** `rollouts.rs`.
