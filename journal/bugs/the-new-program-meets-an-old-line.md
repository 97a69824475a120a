# The new program meets an old line

**Found** by an outside test, in three forms. The new `arbiter grant` could not save a line of 0.3.0 that had lost its majority. The new `backup` failed on a line of 0.1.0. And 0.3.0 refused the backup that the new program had taken of its line.

**Cause.** The runbook replaced the program in its first step, and then used it on lines that were not yet migrated. Nothing promises that a program can talk to an earlier release's line.

**Fix.** The runbook keeps the old program for every command to such a line, and installs the package only once the line has stopped. The way back from a later backup names the keys that 0.3.0 does not know.
To teach the new program every old answer would have kept code alive only for old releases.

**Test.** `last_release.rs` gives each old line only its own release's commands.
