//! From a loop's output to the positions of its actuators, and back.

use baton_model::Leg;

use crate::scan::Scan;

/// Positions this close, in percent, differ only by rounding.
const SAME_POSITION: f64 = 1e-3;

pub fn drive(legs: &[Leg], scan: &mut Scan<'_>, output: f64) {
    legs.iter().for_each(|leg| scan.drive(leg.actuator, position(leg, output)));
}

/// The output that best explains where the legs stand. In a gap between them many outputs do, and
/// then `hint` is kept if it is one.
pub fn read_back(legs: &[Leg], scan: &Scan<'_>, hint: Option<f64>) -> f64 {
    let misfit = |output: f64| -> f64 {
        legs.iter().map(|leg| (position(leg, output) - scan.output(leg.actuator)).abs()).sum()
    };
    let implied = |leg: &Leg| leg.closed_at + stroke(leg) * scan.output(leg.actuator) / 100.0;
    let best = legs.iter().map(implied).min_by(|&a, &b| misfit(a).total_cmp(&misfit(b)));
    hint.filter(|&hint| misfit(hint) < SAME_POSITION).or(best).expect("a loop has a leg")
}

fn position(leg: &Leg, output: f64) -> f64 {
    (100.0 * (output - leg.closed_at) / stroke(leg)).clamp(0.0, 100.0)
}

fn stroke(leg: &Leg) -> f64 {
    leg.open_at - leg.closed_at
}
