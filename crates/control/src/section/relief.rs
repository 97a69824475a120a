//! A section's time, when its scans begin to come from its gateway's partner, or its next life.

use std::time::Duration;

use baton_model::{BootId, Issued, LocalTime, Stamp, Timing};

use super::{Cell, Layout, Millis, Scan, State};

/// The last scan of the gateway that wrote before this one: the two halves of its stamp, and our clock then.
#[derive(Debug)]
pub(super) struct Relief {
    life: Cell<u64>,
    taken: Cell<u64>,
    clock: Cell<Millis>,
}

impl Relief {
    pub fn new(layout: &mut Layout<'_>) -> Self {
        Self { life: layout.cell(), taken: layout.cell(), clock: layout.cell() }
    }

    /// `downtime` ends with the beginning of the new writer's cycle, so it is whole cycles but for delays.
    pub fn elapsed(downtime: Duration, timing: &Timing) -> Duration {
        let cycles = (downtime.saturating_add(timing.cycle / 2)).div_duration_f64(timing.cycle);
        timing.cycle.saturating_mul(cycles as u32).max(Duration::from_millis(1))
    }

    pub fn note(&self, state: &mut State, scanned: Stamp, clock: Millis) {
        state.set(self.life, scanned.boot().0);
        state.set(self.taken, scanned.millis());
        state.set(self.clock, clock);
    }

    /// How old a write is, whichever of the last two writers has dated it.
    pub fn age_of(&self, scan: &Scan<'_>, issued: Issued) -> Option<Duration> {
        issued.age_at(scan.step.sample.taken).or_else(|| {
            let since = scan.now.saturating_sub(scan.get(self.clock));
            let theirs = Duration::from_millis(scan.get(self.taken).saturating_add(since));
            issued.age_at(Stamp::new(BootId(scan.get(self.life)), LocalTime::default() + theirs))
        })
    }
}
