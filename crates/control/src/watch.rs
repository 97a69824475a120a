//! Conditions and timers, as they unfold from cycle to cycle.

use baton_model::Condition;

use crate::State;
use crate::layout::{Layout, Signal};
use crate::scan::{Millis, Scan};
use crate::state::Cell;

/// How long a point may have no good value before that counts as the worst case. A device that
/// misses an answer and reconnects must not stop a motor.
pub const GRACE_S: f64 = 2.0;

/// How long something has been so without a break. It keeps the time at which that began, so it
/// changes no word while it runs.
#[derive(Clone, Copy, Debug)]
pub struct Timer(Cell<Millis>);

impl Timer {
    pub fn new(layout: &mut Layout<'_>) -> Self {
        Self(layout.cell())
    }

    pub fn since(self, state: &State) -> Option<Millis> {
        Some(state.get(self.0)).filter(|&since| since != 0)
    }

    /// For how many seconds it has been so, if it is.
    pub fn run(self, scan: &mut Scan<'_>, is_so: bool) -> Option<f64> {
        let since = is_so.then(|| self.since(&scan.next.state).unwrap_or(scan.now));
        scan.set(self.0, since.unwrap_or(0));
        since.map(|since| scan.seconds_since(since))
    }

    pub fn has_lasted(self, scan: &mut Scan<'_>, is_so: bool, seconds: f64) -> bool {
        self.run(scan, is_so).is_some_and(|lasted| lasted >= seconds)
    }

    /// Has it begun then, unless it is running.
    pub fn run_from(self, scan: &mut Scan<'_>, since: Millis) {
        scan.set(self.0, self.since(&scan.next.state).unwrap_or(since));
    }

    /// Has it run for this long already.
    pub fn preset(self, scan: &mut Scan<'_>, seconds: f64) {
        scan.set(self.0, scan.now.saturating_sub((seconds * 1000.0).ceil() as Millis).max(1));
    }
}

/// A condition, which must be checked in every cycle.
#[derive(Debug)]
pub struct Watch {
    condition: Condition,
    signal: Signal,
    bad: Timer,
}

impl Watch {
    pub fn new(layout: &mut Layout<'_>, condition: &Condition) -> Self {
        let signal = layout.signal(condition.point);
        Self { condition: condition.clone(), signal, bad: Timer::new(layout) }
    }

    /// The value of its point, if that is good.
    pub fn value(&self, scan: &Scan<'_>) -> Option<f64> {
        scan.value(self.signal)
    }

    /// Whether it holds, if its point is good. Unlike a check, this changes nothing.
    pub fn peek(&self, scan: &Scan<'_>) -> Option<bool> {
        self.value(scan).map(|value| self.condition.holds(value, 0.0))
    }

    /// Whether it holds. Without a good value that is unknown at first, and then it is `worst`.
    pub fn check(&self, scan: &mut Scan<'_>, deadband: f64, worst: bool) -> Option<bool> {
        let value = self.value(scan);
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
    pub fn interlocks(layout: &mut Layout<'_>, conditions: &[Condition]) -> Self {
        let watches = conditions.iter().map(|condition| Watch::new(layout, condition));
        Self { watches: watches.collect(), adverse: true }
    }

    pub fn permissives(layout: &mut Layout<'_>, conditions: &[Condition]) -> Self {
        Self { adverse: false, ..Self::interlocks(layout, conditions) }
    }

    pub fn check(&self, scan: &mut Scan<'_>) -> Verdict {
        let mut verdict = Verdict::Clear;
        for (position, watch) in self.watches.iter().enumerate().rev() {
            match watch.check(scan, 0.0, self.adverse) {
                Some(holds) if holds == self.adverse => verdict = Verdict::Obstacle(position),
                None if verdict == Verdict::Clear => verdict = Verdict::Unknown,
                _ => {}
            }
        }
        verdict
    }
}
