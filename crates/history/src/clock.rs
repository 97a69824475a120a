//! The time by which a history records: its machine's, unless most of the line's machines agree on another.

use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use baton_adapter::lock;

use crate::series::{Second, clamped};

/// Clocks that differ by no more agree, and one that moves by no more has not stepped.
pub const SLACK: Second = 2;
const SLACK_MS: i64 = SLACK as i64 * 1000;
/// Recording waits while clocks are compared, so a clock that keeps stepping causes that only so often.
const LEAST_BETWEEN_STEPS: Duration = Duration::from_millis(900);

/// The corrections of our clock, in milliseconds, with which it would agree with another.
pub type Agreement = RangeInclusive<i64>;

pub struct Clock {
    began: Instant,
    state: Mutex<State>,
}

/// In milliseconds. A clock's *origin* is what it makes of the moment `began`, which changes when it steps.
struct State {
    correction: i64,
    machines_origin: i64,
    recorded_origin: Option<i64>,
    last_step: Option<Instant>,
    /// The correction that would undo that step, until the others have been heard.
    undoing: Option<i64>,
}

impl Default for Clock {
    fn default() -> Self {
        let (machines_origin, recorded_origin) = (of_machine(), None);
        let state = State {
            correction: 0,
            machines_origin,
            recorded_origin,
            last_step: None,
            undoing: None,
        };
        Self { began: Instant::now(), state: state.into() }
    }
}

impl Clock {
    pub fn since_1970(&self) -> Duration {
        let ms = of_machine().saturating_add(lock(&self.state).correction);
        Duration::from_millis(ms.try_into().unwrap_or(0))
    }

    pub fn now(&self) -> Second {
        clamped(self.since_1970().as_secs())
    }

    /// Whether the machine's clock has stepped, so that the next second must wait for the others' word.
    pub fn calls_for_comparing(&self) -> bool {
        let (origin, mut state) = (self.origin(), lock(&self.state));
        let step = origin - std::mem::replace(&mut state.machines_origin, origin);
        if step.abs() <= SLACK_MS {
            return false;
        }
        let left = state.correction - step;
        // A clock that is known to be wrong does not take the time with it, even if nobody answers.
        match state.correction {
            0 => state.undoing = Some(left),
            _ => state.correction = if left.abs() <= SLACK_MS { 0 } else { left },
        }
        let is_due = state.last_step.is_none_or(|at| at.elapsed() >= LEAST_BETWEEN_STEPS);
        state.last_step = is_due.then(Instant::now).or(state.last_step);
        is_due
    }

    /// How far the time has been put forward since this was last asked.
    pub fn take_leap(&self) -> Second {
        let mut state = lock(&self.state);
        let origin = self.origin() + state.correction;
        let leap = origin - state.recorded_origin.replace(origin).unwrap_or(origin);
        clamped(u64::try_from(leap + 500).unwrap_or(0) / 1000)
    }

    /// Takes what the others of so many `machines` have said.
    pub fn hear(&self, others: &[Agreement], machines: usize) {
        let mut state = lock(&self.state);
        // Our clock as it was before a step is a witness too, so one other of three will do.
        let before = state.undoing.take().map(|it| agreement(it, [0; 2]));
        state.correction =
            agreed(state.correction, &[others, before.as_slice()].concat(), machines);
    }

    pub fn trouble(&self) -> Option<String> {
        let correction = lock(&self.state).correction;
        let (seconds, way) =
            ((correction.abs() + 500) / 1000, if correction < 0 { "fast" } else { "slow" });
        (correction != 0).then(|| {
            format!(
                "its clock is {seconds} s {way} by the other machines', so it records by theirs"
            )
        })
    }

    fn origin(&self) -> i64 {
        of_machine() - self.began.elapsed().as_millis() as i64
    }
}

/// This machine's own clock, in milliseconds of Unix time.
pub fn of_machine() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64
}

/// With a clock that read `theirs` between two readings of ours.
pub fn agreement(theirs: i64, [before, after]: [i64; 2]) -> Agreement {
    theirs - before.max(after) - SLACK_MS..=theirs - before.min(after) + SLACK_MS
}

/// A correction with which a majority agrees: none if that will do. Without a majority, the `present` one stays.
pub fn agreed(present: i64, others: &[Agreement], machines: usize) -> i64 {
    let all = [others, &[-SLACK_MS..=SLACK_MS]].concat();
    let has_majority = |it: &i64| 2 * all.iter().filter(|one| one.contains(it)).count() > machines;
    let mut sharpest = Vec::from(others);
    sharpest.sort_by_key(|it| it.end() - it.start());
    let middles = sharpest.iter().map(|it| it.start().midpoint(*it.end()));
    [0, present].into_iter().chain(middles).find(has_majority).unwrap_or(present)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_of_one_clock_is_undone_though_a_third_history_is_away() {
        for (others_stepped, is_corrected) in [(false, true), (true, false)] {
            let clock = Clock::default();
            lock(&clock.state).machines_origin -= 3_600_000;
            assert!(clock.calls_for_comparing());
            clock.hear(&[agreement(if others_stepped { 0 } else { -3_600_000 }, [0; 2])], 3);
            assert_eq!(clock.trouble().is_some(), is_corrected);
        }
    }

    #[test]
    fn a_step_of_one_clock_misdates_nothing_though_no_other_history_answers() {
        let clock = Clock::default();
        let mut state = lock(&clock.state);
        state.machines_origin -= 3_600_000;
        state.recorded_origin = Some(state.machines_origin);
        drop(state);
        assert!(clock.calls_for_comparing());
        clock.hear(&[], 3);
        baton_known::still_fails("a-lone-history-cannot-check-its-clock", "leaps", || {
            assert!(clock.take_leap() < 1_800, "its time leaps with the wrong clock");
        });
    }
}
