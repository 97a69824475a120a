//! How often an analyser samples. That tells one which rests between samples from one which is dead.

use baton_model::PointId;

use crate::layout::{Layout, Signal};
use crate::scan::{Millis, Scan};
use crate::state::Cell;

/// A sample is overdue after so many periods.
const PATIENCE: Millis = 2;

#[derive(Debug)]
pub struct Cadence {
    trigger: Signal,
    is_the_measurement: bool,
    seen: Cell<f64>,
    seen_at: Cell<Millis>,
    period: Cell<Millis>,
    was_timely: Cell<bool>,
}

impl Cadence {
    pub fn new(layout: &mut Layout<'_>, trigger: PointId, measurement: PointId) -> Self {
        Self {
            trigger: layout.signal(trigger),
            is_the_measurement: trigger == measurement,
            seen: layout.cell(),
            seen_at: layout.cell(),
            period: layout.cell(),
            was_timely: layout.cell(),
        }
    }

    /// Call this in every mode. One late sample is an outage, and two in a row are a new period.
    pub fn watch(&self, scan: &mut Scan<'_>) {
        let Some(trigger) = scan.raw(self.trigger) else {
            // Its return is then a sample, even with the same value.
            if self.is_the_measurement {
                scan.set(self.seen, f64::NAN);
            }
            return;
        };
        if scan.get(self.seen_at) != 0 {
            if trigger == scan.get(self.seen) {
                return;
            }
            let is_timely = self.is_timely(scan);
            if is_timely || !scan.get(self.was_timely) {
                scan.set(self.period, self.waited(scan));
            }
            scan.set(self.was_timely, is_timely);
        }
        scan.set(self.seen, trigger);
        scan.set(self.seen_at, scan.now);
    }

    pub fn is_timely(&self, scan: &Scan<'_>) -> bool {
        self.waited(scan) < scan.get(self.period).saturating_mul(PATIENCE)
    }

    fn waited(&self, scan: &Scan<'_>) -> Millis {
        scan.now.saturating_sub(scan.get(self.seen_at))
    }
}
