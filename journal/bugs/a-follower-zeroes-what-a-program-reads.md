# A follower zeroes what a program reads

**Found by** a developer, while looking for other ways in which [rest opens a valve](a-hold-resets-a-calculations-limit.md).

**How it showed.** A lamp followed a phase's output, and a program fed while that was false. A hold opened the feed. Release 0.2.0 never put an output back.

**Cause.** The point rests for its follower's sake, and the program read the point.

**At first there was no fix.** A point has one value for all who read it.

**The attempt, which was undone.** Logic behind the same gateway read the phase's variable, while followers and consoles saw the point at rest. An outside test showed that this [shut the water and left the steam on](a-hold-shuts-the-water-and-leaves-the-steam.md).
`FEED := NOT Flag` needs the value as it was left, and `STEAM := Water` the one that the valve has. Nothing in the file tells them apart.

**Fixed by a redesign.** [Equipment has declared owners](../decisions/equipment-has-declared-owners.md). The valve shuts, and the point stays.

**Test.** `a_program_sees_a_phases_outputs_as_it_left_them_though_a_valve_that_follows_them_shuts`, in `crates/control/tests/line/owners/chains.rs`.
