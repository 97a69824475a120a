# A planned switch trips a restarted pump

**Open. Found by** an outside test, in about one switch of 85.

**How it shows.** A rack shows writes 0.5 s late. A pump is stopped and started again, with one switch just after the stop and another just after the start. The new writer stops it.

**The likely cause,** read from one run's times and not confirmed. The first new writer still reads the pump as on, and writes the stop again. Its partner's stop then shows within 150 ms, and passes for its own. So it tells the holder that the rack shows writes at once, and the next switch does not wait for the start to show.

**A fix to try.** In `knowledge/lag.rs`, learn that a device is prompt only from a write that is made over a second after the outputs were taken over.
