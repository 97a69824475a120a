# A short outage took from the next feed

**Fixed.** Code: `crates/control/src/batch/gaps.rs`. Test: `crates/control/tests/line/owners/gaps.rs`.

**How it showed.** An outside test gave 5 s of one feed and then 6 s of another, by one timer. The gateway restarted during the first, behind a rack with no watchdog. The first got 9.9 s and the second 1.2, and the record said nothing.

**Cause.** Time that a person adds is counted a cycle for each scan. Time that a device confirms after a gap came at one stroke, and passed the end of the stage.

**Fix.** Control tries the logic at moments within the gap, and shows it the time only up to the cycle before it would ask for other feeds. The rest belongs to the feeds that were on. They are shut while the logic counts it, and what it never counts is their overrun.

| Option | Result |
|---|---|
| Count every gap again, a cycle for each scan | Not built. It needs no trials, but each takeover would shut the feed for as long as it took |
| Stop where a feed ends | The first fix. It missed a feed that joins another or follows a pause, one that an output moves, a sequence that acts a scan late, and a feed that ends and begins again within the gap |
| Stop where any feed changes | A stage that adds up `CYCLE_TIME()` took that whole scan for its own, and gave 1.3 s of 3 |
| **Stop a cycle before that** | Nine ways to write a dose, each with gaps of three lengths at every cycle, all give the later feed its time within 0.15 s |

An outside test later found that this had cost the hold: time that is put off was no longer time that no scan had seen, so a feed ran over by 1.3 s and the batch went on. The batch now holds as such a feed ends.

**What remains.** A feed that is to run on across the change is shut for at least that one cycle. A gap is tried at 32 moments, so in one of over 3.2 s a stage shorter than a 32nd of it can be passed, if the same feeds are on before and after.
