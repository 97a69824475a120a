# A plant to control

**Problem.** Loops must really close, through a process that shows when control is lost, in each of 240 gateways on one machine.

- **Two kinds of sensor.** Nineteen in each train have dynamics. The thousands of others only load the point plane, so they
  have no state at all: a fixed shuffle gives each a rank, and the busiest 2% make half of the changes. The process is read
  first and the rest make up the configured rate exactly. One gateway's scan takes 3 to 4 µs at 50,000 or 500,000 points
  (rough: a busy machine).
- **Deviations, not absolutes.** A sensor is declared as its starting value plus gains on how far its causes have moved. Any
  file therefore starts in balance, with no solver.
- **One cycle for each scan,** not elapsed time. A run replays from its seed, and a stalled gateway does not wake to a
  runaway. The price is that the process stands still while its gateway does, and starts afresh when that restarts.
- **The reactor** is Henson and Seborg's, run at its unstable middle state. Tests hold it to the published steady states (to
  0.01 K), to the unstable pole of 2.83 a minute, and to the runaway and limit cycle with the jacket at 305 K (to 0.5 K). A
  runaway is too fast for steps of 100 ms, so the step shrinks with the reaction rate.
- **Bursts** need a way into a running gateway. A signal does not cross hosts, and a special message would be a back door in
  the product. So the sampling rate is an ordinary actuator that follows an ordinary point, `LINE-BURST`.
