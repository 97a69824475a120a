//! From a loop's output to the positions of its actuators, and back.

use baton_model::Leg;

use crate::ROUNDING;
use crate::layout::Layout;
use crate::scan::{Scan, Upset};
use crate::state::Cell;

/// Positions this close, in percent, differ only by rounding.
const SAME_POSITION: f64 = 1e-3;

/// The actuators of one loop.
#[derive(Debug)]
pub struct Legs {
    each: Vec<(Leg, Cell<f32>)>,
    /// The safe positions of those that have one.
    safe: Vec<(Cell<f32>, f32)>,
}

impl Legs {
    pub fn new(layout: &Layout<'_>, legs: &[Leg]) -> Self {
        let each: Vec<_> = legs.iter().map(|&leg| (leg, layout.output(leg.actuator))).collect();
        let safe = |&(leg, cell): &(Leg, _)| {
            Some((cell, layout.line.actuators[leg.actuator.index()].safe?))
        };
        Self { safe: each.iter().filter_map(safe).collect(), each }
    }

    pub fn drive(&self, scan: &mut Scan<'_>, output: f64) {
        self.each.iter().for_each(|(leg, actuator)| scan.drive(*actuator, leg.position(output)));
    }

    pub fn protect(&self, scan: &mut Scan<'_>) {
        self.each.iter().for_each(|&(_, actuator)| scan.protect(actuator));
    }

    /// Whether they stand where this output would put them.
    pub fn stand_at(&self, scan: &Scan<'_>, output: f64) -> bool {
        self.each
            .iter()
            .all(|(leg, at)| (scan.get(*at) - leg.position(output) as f32).abs() <= ROUNDING)
    }

    /// Whether they stand where the safe state would move them.
    pub fn stand_safe(&self, scan: &Scan<'_>) -> bool {
        let is_there = |&(at, safe): &(_, f32)| (scan.get::<f32>(at) - safe).abs() <= ROUNDING;
        !self.safe.is_empty() && self.safe.iter().all(is_there)
    }

    /// What has happened to any of them.
    pub fn upset(&self, scan: &Scan<'_>) -> Upset {
        let upsets = self.each.iter().map(|&(_, actuator)| scan.upset(actuator));
        upsets.fold(Upset::default(), |any, leg| Upset {
            is_moved: any.is_moved || leg.is_moved,
            was_safe: any.was_safe || leg.was_safe,
            is_lost: any.is_lost || leg.is_lost,
            forced_to: any.forced_to.or(leg.forced_to),
            is_protected: false,
        })
    }

    /// The output that best explains where they stand. In a gap between them many outputs do, and then
    /// `last` is kept if it is one.
    pub fn read_back(&self, scan: &Scan<'_>, last: Option<f64>) -> f64 {
        let stands = || self.each.iter().map(|(leg, actuator)| (leg, scan.output(*actuator)));
        let misfit = |output| stands().map(|(leg, at)| (leg.position(output) - at).abs()).sum();
        let implied = stands().map(|(leg, at)| leg.closed_at + stroke(leg) * at / 100.0);
        let best = implied.min_by(|&a, &b| f64::total_cmp(&misfit(a), &misfit(b)));
        last.filter(|&last| misfit(last) < SAME_POSITION).or(best).unwrap_or_default()
    }
}

fn stroke(leg: &Leg) -> f64 {
    leg.open_at - leg.closed_at
}
