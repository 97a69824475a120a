//! Conditions and timers, as they unfold from cycle to cycle.

use baton_model::Condition;

use crate::scan::Scan;

/// How long a point may have no good value before that counts as the worst case. A new holder may
/// run one gateway's blocks before it has heard from another, and must not trip for that.
pub const GRACE_S: f64 = 2.0;

/// How long something has been so without a break. A new holder starts counting again.
#[derive(Debug, Default)]
pub struct Timer {
    seconds: f64,
}

impl Timer {
    pub fn has_lasted(&mut self, scan: &Scan<'_>, is_so: bool, seconds: f64) -> bool {
        self.seconds = if is_so && !scan.resumed { self.seconds + scan.elapsed_s } else { 0.0 };
        is_so && self.seconds >= seconds
    }
}

/// A condition, which must be checked in every cycle.
#[derive(Debug)]
pub struct Watch {
    condition: Condition,
    bad: Timer,
}

impl Watch {
    pub fn new(condition: &Condition) -> Self {
        Self { condition: condition.clone(), bad: Timer::default() }
    }

    /// Whether it holds. Without a good value that is unknown at first, and then it is `worst`.
    pub fn check(&mut self, scan: &Scan<'_>, deadband: f64, worst: bool) -> Option<bool> {
        let value = scan.values.get(self.condition.point);
        let given_up = self.bad.has_lasted(scan, value.is_none(), GRACE_S);
        value.map(|value| self.condition.holds(value, deadband)).or(given_up.then_some(worst))
    }
}

/// Conditions, any one of which is an obstacle.
#[derive(Debug)]
pub struct Guards {
    watches: Vec<Watch>,
    /// Whether a condition is an obstacle when it holds, or when it does not.
    adverse: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Clear,
    Unknown,
    /// The position of the first condition that is an obstacle.
    Obstacle(usize),
}

impl Guards {
    pub fn interlocks(conditions: &[Condition]) -> Self {
        Self { watches: conditions.iter().map(Watch::new).collect(), adverse: true }
    }

    pub fn permissives(conditions: &[Condition]) -> Self {
        Self { adverse: false, ..Self::interlocks(conditions) }
    }

    pub fn check(&mut self, scan: &Scan<'_>) -> Verdict {
        let mut verdict = Verdict::Clear;
        for (position, watch) in self.watches.iter_mut().enumerate().rev() {
            match watch.check(scan, 0.0, self.adverse) {
                Some(holds) if holds == self.adverse => verdict = Verdict::Obstacle(position),
                None if verdict == Verdict::Clear => verdict = Verdict::Unknown,
                _ => {}
            }
        }
        verdict
    }
}
