# Why a loop does not listen

[A later design](a-loop-says-that-it-has-left.md) has replaced this one.

**The problem.** Outside tests moved valves by 38 to 60 points with half a second of a bad reading, or one second of tracking. The same stories were sound with `cascade`.
An outer loop asks its inner one whether it is still in step. A master or an override saw only `.ACTUAL`, and took every scan in which nobody listened for a restart.

**Options.** Only the last was built.

- Give every absence the grace of 2 s. But the wait after the safe state lasts 1 s, so an override would miss it, and throw its valve back open.
- Have each loop publish whether it is in step. That is exact, but adds a point to the catalog.
- Work the reason out from `.MODE`, `.ACTUAL` and `.OUT`, of the follower and of the loops below it (`pid_loop/listener.rs`).

**The rule** is now that of a cascade. A pause restarts the feeder only after 2 s, and any other absence at once. In manual, a master holds through pauses, tracking and forces. A force looks like any other move in the points, so the master reads the log's table of forces.

**A wrong guess.** The first version trusted the follower to show the safe state. One that tracks afterwards, as when its pump has tripped, does not, so a master in manual would have opened the valve again.
The master now also lets go after a gap or a silence of over `hold_ms`, or the safe state of an actuator in its own section.

**Cost.** Three words for each master, and two for each further point that is read from another gateway. Protocol 14 has no room for them, so a line behaves as before until it uses 15.
