//! A pair's change of writer, as control sees it.
//!
//! The new writer has only read the devices. It cannot tell control's own last moves from a watchdog's,
//! or say how long ago the last step was. The holder can, since it has made the steps.

use std::collections::VecDeque;
use std::time::Duration;

use baton_control::{ROUNDING, Step};
use baton_model::{Issued, LocalTime, Stamp, Timing};

use crate::Scan;

/// The devices may be behind by the steps in flight, and by those that a failing writer never wrote.
const OUTPUTS_KEPT: usize = 8;

/// Partners scan together, so the new writer's first scan may be of the cycle that was last run. A step of
/// no time at all would be one whose time is not known.
const LEAST_STEP: Duration = Duration::from_millis(1);

/// The last steps that the holder has made for one pair.
#[derive(Debug, Default)]
pub(super) struct Recent {
    /// When the last one's scan was taken, as near as we can tell.
    scanned_at: Option<LocalTime>,
    outputs: VecDeque<Vec<f32>>,
}

/// What the first steps for a new writer go on from.
#[derive(Debug)]
pub(super) struct Switch(Recent);

impl Recent {
    pub fn note(&mut self, scanned_at: Option<LocalTime>, outputs: Vec<f32>) {
        self.scanned_at = scanned_at.or(self.scanned_at);
        self.outputs.truncate(OUTPUTS_KEPT - 1);
        self.outputs.push_front(outputs);
    }

    /// Positions mean other actuators from now on.
    pub fn revise(&mut self) {
        self.outputs.clear();
    }

    pub fn at_switch(&self) -> Switch {
        Switch(Self { scanned_at: self.scanned_at, outputs: self.outputs.clone() })
    }
}

impl Switch {
    /// Gives a step the time since the last, and leaves in its read-back only what control did not do.
    pub fn explain(&self, step: &mut Step, scanned_at: LocalTime, timing: &Timing) {
        step.downtime =
            self.0.scanned_at.map_or(timing.cycle, |last| (scanned_at - last).max(LEAST_STEP));
        let Some(readback) = &mut step.sample.readback else { return };
        for (position, found) in readback.outputs.iter_mut().enumerate() {
            let mut ours = self.0.outputs.iter().filter_map(|outputs| outputs.get(position));
            if ours.any(|output| (*found - output).abs() <= ROUNDING) {
                *found = f32::NAN;
            }
        }
        let has_moved =
            |&at: &u16| readback.outputs.get(usize::from(at)).is_some_and(|it| !it.is_nan());
        if step.downtime >= timing.hold {
            readback.safe = (0..readback.outputs.len() as u16).collect();
        } else if !readback.safe.iter().any(has_moved) {
            readback.safe.clear();
        }
    }
}

/// Relates the last writer's clock to the new one's, for the orders that the last one stamped.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bridge {
    /// The last writer's last scan, the new one's first, and the time between them.
    last: Stamp,
    first: Stamp,
    between: Duration,
}

impl Bridge {
    /// There is none across a restart, which takes a lease at least and voids all orders.
    pub fn new(last: Stamp, step: &Step, timing: &Timing) -> Option<Self> {
        let (first, between) = (step.sample.taken, step.downtime);
        (last.boot() != first.boot() && between < timing.lease).then_some(Self {
            last,
            first,
            between,
        })
    }

    /// The same time on the new writer's clock, or an earlier one: an order must never seem younger.
    pub fn carry(self, issued: Issued, timing: &Timing) -> Option<Issued> {
        let before = timing.on_another_clock(issued.age_at(self.last)? + self.between);
        let since = Duration::from_millis(self.first.millis()).checked_sub(before)?;
        let then = Stamp::new(self.first.boot(), LocalTime::default() + since);
        Some(Issued::after(then).plus(timing.least_on_another_clock(issued.ahead_of(self.last)?)))
    }
}

/// When a scan that `came` then was taken, but for its time on the network.
pub(super) fn scanned_at(scan: &Scan, came: LocalTime) -> LocalTime {
    came - scan.report.quote.stamp.since(scan.sample.taken).unwrap_or(Duration::ZERO)
}
