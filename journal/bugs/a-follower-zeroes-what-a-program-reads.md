# A follower zeroes what a program reads

**Found by** a developer, while looking for other ways in which [rest opens a valve](a-hold-resets-a-calculations-limit.md).

**How it showed.** A lamp followed a phase's output, and a program fed while that was false. A hold opened the feed. Release 0.2.0 never put an output back.

**Cause.** The point rests for its follower's sake, and the program read the point.

**Fix.** Logic behind the same gateway reads the phase's variable, whenever the point is good. That needs no new word, so it holds in an unfinished upgrade too.
Such a reader no longer keeps a complete step's valve open either. Logic that reads it through a calculation or from afar still sees [the rest](a-hold-resets-a-shared-target.md), and still [keeps that valve open](a-complete-steps-valve-stays-open.md).

**Test.** `a_program_sees_them_so_though_they_rest_for_a_valve_that_follows_them`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** A program can see another value than a console shows. A look-up for each point that logic reads.
