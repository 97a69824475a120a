//! The setpoint that a loop works to: the operator's, on a ramp, another loop's, a ratio's or any point.

use baton_model::{Loop, Mode, Remote};

use crate::State;
use crate::layout::{Layout, Signal, Slot};
use crate::scan::Scan;
use crate::state::Cell;

#[derive(Debug)]
pub struct Setpoint {
    written: Slot,
    limits: (f64, f64),
    /// Where it comes from in cascade, unless that is an outer loop.
    remote: Option<Origin>,
    /// The most that it may move in a minute, and where it is. A slow ramp's steps need every bit.
    ramp: Option<(Slot, Cell<f64>)>,
    working: Cell<Option<f32>>,
}

#[derive(Clone, Copy, Debug)]
enum Origin {
    Point(Signal),
    /// The wild flow, and the multiple of it.
    Ratio(Signal, Slot),
    Master(Signal, Scaling),
}

/// From the output of the loop above to a setpoint, and back.
#[derive(Clone, Copy, Debug)]
pub struct Scaling {
    /// What that output spans: the setpoint, or its multiple of the wild flow.
    range: (f64, f64),
    wild: Option<Signal>,
}

impl Scaling {
    pub fn new(layout: &mut Layout<'_>, config: &Loop) -> Self {
        match config.remote {
            Some(Remote::Master { ratio: Some((of, range)), .. }) => {
                Self { range, wild: Some(layout.signal(of)) }
            }
            _ => Self { range: layout.line.catalog.span(config.points.setpoint), wild: None },
        }
    }

    /// The output that would ask for this setpoint.
    pub fn percent(self, scan: &Scan<'_>, setpoint: f64) -> Option<f64> {
        let ((min, max), value) = (self.range, setpoint / self.factor(scan)?);
        value.is_finite().then(|| (100.0 * (value - min) / (max - min)).clamp(0.0, 100.0))
    }

    fn setpoint(self, scan: &Scan<'_>, percent: f64) -> Option<f64> {
        let (min, max) = self.range;
        Some((min + (max - min) * percent / 100.0) * self.factor(scan)?)
    }

    pub fn factor(self, scan: &Scan<'_>) -> Option<f64> {
        self.wild.map_or(Some(1.0), |wild| scan.raw(wild))
    }
}

impl Origin {
    fn value(self, scan: &Scan<'_>) -> Option<f64> {
        match self {
            Self::Point(point) => scan.raw(point),
            Self::Ratio(wild, ratio) => Some(scan.raw(wild)? * scan.setting(ratio)),
            Self::Master(output, scaling) => scaling.setpoint(scan, scan.raw(output)?),
        }
    }
}

impl Setpoint {
    pub fn new(layout: &mut Layout<'_>, config: &Loop) -> Self {
        let points = config.points;
        Self {
            written: layout.slot(points.setpoint),
            limits: layout.line.catalog.span(points.setpoint),
            remote: config.remote.and_then(|remote| match remote {
                Remote::Outer => None,
                Remote::Point(point) => Some(Origin::Point(layout.signal(point))),
                Remote::Ratio { of, ratio } => {
                    Some(Origin::Ratio(layout.signal(of), layout.slot(ratio)))
                }
                Remote::Master { output, .. } => {
                    Some(Origin::Master(layout.signal(output), Scaling::new(layout, config)))
                }
            }),
            ramp: points.ramp.map(|per_min| (layout.slot(per_min), layout.cell())),
            working: layout.kept(points.working_setpoint),
        }
    }

    pub fn working(&self, state: &State) -> f64 {
        match (state.get(self.working), self.ramp) {
            (None, _) => self.written.value(state),
            // A ramp that a revision has only just added starts from the working setpoint.
            (Some(working), Some((_, exact))) if state.get(exact) as f32 == working => {
                state.get(exact)
            }
            (Some(working), _) => working.into(),
        }
    }

    /// The output of an outer loop that would ask for the working setpoint.
    pub fn percent(&self, state: &State) -> f64 {
        let (min, max) = self.limits;
        (100.0 * (self.working(state) - min) / (max - min)).clamp(0.0, 100.0)
    }

    /// The nearest that its limits allow.
    pub fn nearest(&self, value: f64) -> f64 {
        value.clamp(self.limits.0, self.limits.1)
    }

    /// Makes this the working setpoint.
    pub fn follow(&self, scan: &mut Scan<'_>, value: f64) {
        scan.set(self.working, Some(value as f32));
        if let Some((_, exact)) = self.ramp {
            scan.set(exact, value);
        }
    }

    /// Whether all that it needs in this mode has a good value.
    pub fn is_good(&self, scan: &Scan<'_>, mode: Mode) -> bool {
        mode != Mode::Cascade || self.remote.is_none_or(|remote| remote.value(scan).is_some())
    }

    /// The setpoint for this cycle.
    pub fn next(&self, scan: &Scan<'_>, mode: Mode, outer: Option<f64>) -> Option<f64> {
        let (min, max) = self.limits;
        match (mode, self.remote) {
            (Mode::Cascade, None) => Some(min + (max - min) * outer? / 100.0),
            (Mode::Cascade, Some(remote)) => Some(remote.value(scan)?.clamp(min, max)),
            _ => {
                let per_min = self.ramp.map(|(per_min, _)| scan.setting(per_min));
                let reach = per_min.map_or(f64::INFINITY, |rate| rate * scan.elapsed_s / 60.0);
                let from = self.working(&scan.next.state);
                Some(scan.setting(self.written).max(from - reach).min(from + reach))
            }
        }
    }
}
