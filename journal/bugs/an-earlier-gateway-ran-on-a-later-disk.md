# The previous release's gateway ran on a disk that this one had written

**Showed.** A plant of the release with protocol 7 was upgraded, stopped, and started with that release again. Its copies refused their disks, but its gateways started and wrote to theirs.

**Cause.** A gateway's `positions` and log had gained things which that release does not know and would drop, and the number of their form had not risen.

**Fix.** The word that names the owner of a `fence`, `ceiling` or `positions` has the next number. The earlier ones are still read.

**Test.** `the_file_has_a_form_that_the_release_before_landmarks_refuses`. With that release's own program, every node now refuses its directory and leaves it untouched.

**Cost.** A format's number.
