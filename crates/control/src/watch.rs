//! Conditions and timers, as they unfold from cycle to cycle.

use baton_model::{Comparison, Condition, ForceKey, Formula};

use crate::State;
use crate::carry::Scope;
use crate::layout::{Layout, Signal, Slot};
use crate::scan::{Millis, Scan, Turn};
use crate::state::Cell;

/// How long a point may have no good value before that counts as the worst case. A device that
/// misses an answer and reconnects must not stop a motor.
pub const GRACE_S: f64 = 2.0;

/// How long something has been so without a break. It keeps the time at which that began, so it
/// changes no word while it runs.
#[derive(Clone, Copy, Debug)]
pub struct Timer(Cell<Millis>);

impl Timer {
    #[track_caller]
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

    /// Has it run for this long already.
    pub fn preset(self, scan: &mut Scan<'_>, seconds: f64) {
        scan.set(self.0, scan.now.saturating_sub((seconds * 1000.0).ceil() as Millis).max(1));
    }
}

/// A formula, and where its inputs are read.
#[derive(Debug)]
pub struct Evaluator {
    formula: Formula,
    inputs: Box<[Signal]>,
}

impl Evaluator {
    pub fn new(layout: &mut Layout<'_>, formula: &Formula) -> Self {
        let inputs = formula.inputs.iter().map(|&point| layout.signal(point)).collect();
        Self { formula: formula.clone(), inputs }
    }

    pub fn value(&self, scan: &Scan<'_>) -> Option<f64> {
        self.formula.value(self.inputs.iter().map(|&signal| scan.value(signal)))
    }
}

/// A condition. It has no words of its own.
#[derive(Debug)]
pub struct Test {
    signal: Signal,
    formula: Option<Box<Evaluator>>,
    comparison: Comparison,
    limit: f64,
    /// The written point that takes the place of that.
    pub movable_limit: Option<Slot>,
}

impl Test {
    pub fn new(layout: &mut Layout<'_>, condition: &Condition) -> Self {
        let &Condition { point, ref formula, comparison, limit, .. } = condition;
        let formula = formula.as_ref().map(|it| Evaluator::new(layout, it).into());
        Self { signal: layout.signal(point), formula, comparison, limit, movable_limit: None }
    }

    /// What it compares, if that is good.
    pub fn value(&self, scan: &Scan<'_>) -> Option<f64> {
        self.formula.as_ref().map_or_else(|| scan.value(self.signal), |it| it.value(scan))
    }

    /// Has the section shown each write of the points that it reads, so that it can tell if it [has held](Self::has_held).
    pub fn watch_each_write(&self, layout: &mut Layout<'_>) {
        for slot in self.settings() {
            layout.settings[slot.index as usize].1.shows_each = true;
        }
    }

    /// Whether it held after one of this step's writes, from the turn `since` on, though the next may have ended that.
    /// A blank state takes writes of any age, which may be older than the condition and than its other inputs.
    pub fn has_held(&self, scan: &Scan<'_>, since: Turn) -> bool {
        if scan.written.is_empty() || scan.is_start {
            return false;
        }
        let limit = self.movable_limit.map_or(self.limit, |slot| scan.setting(slot));
        let holds_at = |turn| {
            let read = |it: &Signal| match it.setting() {
                Some(slot) => scan.is_known_at(slot, turn).then(|| scan.setting_at(slot, turn)),
                None => scan.value(*it),
            };
            let value = match &self.formula {
                Some(it) => it.formula.value(it.inputs.iter().map(read)),
                None => read(&self.signal),
            };
            value.is_some_and(|it| self.comparison.holds(it, limit, 0.0))
        };
        self.settings()
            .flat_map(|it| scan.writes(it))
            .any(|it| it.turn >= since && holds_at(it.turn))
    }

    /// The written points that it reads.
    fn settings(&self) -> impl Iterator<Item = Slot> {
        let signals =
            self.formula.as_ref().map_or(std::slice::from_ref(&self.signal), |it| &it.inputs);
        signals.iter().filter_map(|it| it.setting())
    }

    /// Whether it holds, if that is known.
    pub fn holds(&self, scan: &Scan<'_>) -> Option<bool> {
        self.holds_within(scan, 0.0)
    }

    /// Whether it holds, or is within `deadband` of that.
    pub fn holds_within(&self, scan: &Scan<'_>, deadband: f64) -> Option<bool> {
        let limit = self.movable_limit.map_or(self.limit, |slot| scan.setting(slot));
        Some(self.comparison.holds(self.value(scan)?, limit, deadband))
    }
}

/// A condition that is not left in doubt for long. It must be checked in every cycle.
#[derive(Debug)]
pub struct Watch {
    pub test: Test,
    bad: Timer,
}

impl Watch {
    pub fn new(layout: &mut Layout<'_>, condition: &Condition) -> Self {
        let _named = layout.name(Scope::Condition(condition));
        Self { test: Test::new(layout, condition), bad: Timer::new(layout) }
    }

    /// Whether this step has its first good value since control lost its memory. Ask before the check.
    pub fn is_first_since_loss(&self, scan: &Scan<'_>) -> bool {
        let is_since_loss = |since| {
            scan.section.since_lost(&scan.next.state).is_some_and(|it| scan.ago(it) == since)
        };
        scan.is_approximate
            && (scan.is_start || self.bad.since(&scan.next.state).is_some_and(is_since_loss))
            && self.test.value(scan).is_some()
    }

    /// Whether it holds. Without a good value that is unknown at first, and then it is `worst`.
    pub fn check(&self, scan: &mut Scan<'_>, deadband: f64, worst: bool) -> Option<bool> {
        let holds = self.test.holds_within(scan, deadband);
        let given_up = self.bad.has_lasted(scan, holds.is_none(), GRACE_S);
        holds.or(given_up.then_some(worst))
    }
}

/// Conditions, any one of which is an obstacle.
#[derive(Debug)]
pub struct Guards {
    guards: Vec<Guard>,
    /// Whether a condition is an obstacle when it holds, or when it does not.
    adverse: bool,
}

#[derive(Debug)]
struct Guard {
    watch: Watch,
    key: ForceKey,
    /// For how long it must hold, if that is not at once, and for how long it has.
    delay: Option<(f64, Timer)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Clear,
    /// Nothing may start, and nothing need stop yet.
    Unknown,
    /// The position of the first condition that is an obstacle.
    Obstacle(usize),
}

impl Guard {
    fn new(layout: &mut Layout<'_>, block: &str, condition: &Condition) -> Self {
        let (watch, key) =
            (Watch::new(layout, condition), ForceKey::of_interlock(block, condition));
        layout.interlocks.push(key);
        let _named = layout.name(Scope::Condition(condition));
        let delay_s = condition.delay.as_secs_f64();
        Self { watch, key, delay: (delay_s > 0.0).then(|| (delay_s, Timer::new(layout))) }
    }

    /// Whether it is an obstacle, if that is known. It is not known of one that holds until its delay is over.
    fn check(&self, scan: &mut Scan<'_>, adverse: bool, since: Option<Turn>) -> Option<bool> {
        let is_obstacle = self.watch.check(scan, 0.0, adverse).map(|holds| holds == adverse);
        let Some((delay_s, timer)) = self.delay else {
            let has_held = since.is_some_and(|since| self.watch.test.has_held(scan, since));
            return if has_held { Some(true) } else { is_obstacle };
        };
        // A reading in doubt neither starts the time nor starts it again.
        let holds = self.watch.test.holds(scan);
        let is_timing = holds.unwrap_or(timer.since(&scan.next.state).is_some());
        let is_over = timer.has_lasted(scan, is_timing, delay_s);
        if holds == Some(true) && !is_over { None } else { is_obstacle }
    }
}

impl Guards {
    pub fn is_empty(&self) -> bool {
        self.guards.is_empty()
    }

    pub fn interlocks(layout: &mut Layout<'_>, block: &str, conditions: &[Condition]) -> Self {
        let all = Self { adverse: true, ..Self::permissives(layout, block, conditions) };
        for guard in &all.guards {
            guard.watch.test.watch_each_write(layout);
        }
        all
    }

    pub fn permissives(layout: &mut Layout<'_>, block: &str, conditions: &[Condition]) -> Self {
        let guards = conditions.iter().map(|condition| Guard::new(layout, block, condition));
        Self { guards: guards.collect(), adverse: false }
    }

    /// Whether the condition at this position cannot be judged.
    pub fn lacks_a_value(&self, scan: &Scan<'_>, position: usize) -> bool {
        self.guards[position].watch.test.value(scan).is_none()
    }

    /// An interlock that a write has set counts for this step, even if the next has cleared it. A blank state cannot
    /// tell how long ago that was.
    pub fn check(&self, scan: &mut Scan<'_>) -> Verdict {
        self.check_since(scan, (!scan.is_start).then(Turn::default))
    }

    /// The same, but only for the writes from this turn on.
    pub fn check_since(&self, scan: &mut Scan<'_>, since: Option<Turn>) -> Verdict {
        let since = if self.adverse { since } else { None };
        let mut verdict = Verdict::Clear;
        for (position, guard) in self.guards.iter().enumerate().rev() {
            match guard.check(scan, self.adverse, since) {
                _ if scan.bypassed.contains(&guard.key) => {}
                Some(true) => verdict = Verdict::Obstacle(position),
                None if verdict == Verdict::Clear => verdict = Verdict::Unknown,
                _ => {}
            }
        }
        verdict
    }
}
