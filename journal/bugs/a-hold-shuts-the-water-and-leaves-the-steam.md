# A hold shuts the water and leaves the steam

**Found by** an outside test, before any release had it.

**How it showed.** A water valve followed `P.Water`, and a program said `STEAM := Water`. After a hold, an abort or the step's end the water was shut and the steam stayed on. Release 0.2.0 left both on.

**Cause.** A rule gave logic the output as it was left, while the valve got its rest.

**Fix.** That rule was undone.

**Test.** `a_program_gives_no_steam_once_the_water_that_it_reads_is_shut`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** [The bug that it had fixed](a-follower-zeroes-what-a-program-reads.md) is open again.
