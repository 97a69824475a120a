//! The setpoint that a loop works to: the operator's, on a ramp, an outer loop's or a ratio's.

use baton_model::{Loop, Mode, Remote};

use crate::State;
use crate::layout::{Layout, Slot, Source};
use crate::scan::Scan;
use crate::state::Cell;

#[derive(Debug)]
pub struct Setpoint {
    written: Slot,
    limits: (f64, f64),
    /// The wild flow, and the multiple of it.
    ratio: Option<(Source, Slot)>,
    /// The most that it may move in a minute, and where it is. A slow ramp's steps need every bit.
    ramp: Option<(Slot, Cell<f64>)>,
    working: Cell<Option<f32>>,
}

impl Setpoint {
    pub fn new(layout: &mut Layout<'_>, config: &Loop) -> Self {
        let points = config.points;
        Self {
            written: layout.slot(points.setpoint),
            limits: layout.line.catalog.span(points.setpoint),
            ratio: match config.remote {
                Some(Remote::Ratio { of, ratio }) => Some((layout.source(of), layout.slot(ratio))),
                _ => None,
            },
            ramp: points.ramp.map(|per_min| (layout.slot(per_min), layout.cell())),
            working: layout.kept(points.working_setpoint),
        }
    }

    pub fn working(&self, state: &State) -> f64 {
        match (state.get(self.working), self.ramp) {
            (None, _) => self.written.value(state),
            (Some(_), Some((_, exact))) => state.get(exact),
            (Some(working), None) => working.into(),
        }
    }

    /// The output of an outer loop that would ask for the working setpoint.
    pub fn percent(&self, state: &State) -> f64 {
        let (min, max) = self.limits;
        (100.0 * (self.working(state) - min) / (max - min)).clamp(0.0, 100.0)
    }

    /// Makes this the working setpoint.
    pub fn follow(&self, scan: &mut Scan<'_>, value: f64) {
        scan.set(self.working, Some(value as f32));
        self.ramp.into_iter().for_each(|(_, exact)| scan.set(exact, value));
    }

    /// Whether all that it needs in this mode has a good value.
    pub fn is_good(&self, scan: &Scan<'_>, mode: Mode) -> bool {
        mode != Mode::Cascade || self.ratio.is_none_or(|(wild, _)| scan.read(wild).is_some())
    }

    /// The setpoint for this cycle.
    pub fn next(&self, scan: &Scan<'_>, mode: Mode, outer: Option<f64>) -> Option<f64> {
        let (min, max) = self.limits;
        match (mode, self.ratio) {
            (Mode::Cascade, None) => Some(min + (max - min) * outer? / 100.0),
            (Mode::Cascade, Some((wild, ratio))) => {
                Some((scan.read(wild)? * scan.setting(ratio)).clamp(min, max))
            }
            _ => {
                let per_min = self.ramp.map(|(per_min, _)| scan.setting(per_min));
                let reach = per_min.map_or(f64::INFINITY, |rate| rate * scan.elapsed_s / 60.0);
                let from = self.working(&scan.next.state);
                Some(scan.setting(self.written).max(from - reach).min(from + reach))
            }
        }
    }
}
