//! The time by which a history records: its machine's, unless most of the line's machines agree on another.
//!
//! The other histories are asked, and failing them the copy says what the other copies' clocks show. With neither, a
//! time that was once confirmed goes on by the steady clock, whatever the machine's does.

use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use baton_adapter::lock;
use baton_model::Deadline;
use baton_os::clock::{moment, since};

use crate::series::{Second, clamped};

/// Clocks that differ by no more agree, and one that moves by no more has not stepped.
pub const SLACK: Second = 2;
const SLACK_MS: i64 = SLACK as i64 * 1000;
/// Recording waits while clocks are compared, so a clock that keeps stepping causes that only so often.
const LEAST_BETWEEN_STEPS: Duration = Duration::from_millis(900);

/// A history that has yet to learn of the others must not take itself for a majority.
const FEWEST_MACHINES: usize = 3;

/// The corrections of our clock, in milliseconds, with which it would agree with another.
pub type Agreement = RangeInclusive<i64>;

pub struct Clock {
    /// By a clock that counts through a suspend.
    began: Deadline,
    state: Mutex<State>,
}

/// In milliseconds. A clock's *origin* is what it makes of the moment `began`, which changes when it steps.
struct State {
    correction: i64,
    machines_origin: i64,
    recorded_origin: Option<i64>,
    last_step: Option<Instant>,
    /// The correction that would undo that step, until a majority has been heard.
    undoing: Option<i64>,
    /// Whether a majority has ever agreed on the time, in this life.
    was_confirmed: bool,
    /// Whether the other histories have settled it, when they were last asked.
    is_settled_by_histories: bool,
    /// Whether the last second was dated by a clock that nothing bears out.
    is_in_doubt: bool,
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
            was_confirmed: false,
            is_settled_by_histories: false,
            is_in_doubt: false,
        };
        Self { began: moment(), state: state.into() }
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
        state.is_settled_by_histories = false;
        if state.correction == 0 {
            state.undoing = Some(left);
        } else if left.abs() <= SLACK_MS {
            (state.correction, state.undoing) = (0, None);
        } else {
            // A clock that is known to be wrong does not take the time with it.
            (state.correction, state.undoing) = (left, state.undoing.and(Some(left)));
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

    /// Takes what the other histories of so many `machines` have said.
    pub fn hear(&self, others: &[Agreement], machines: usize) {
        let mut state = lock(&self.state);
        state.is_settled_by_histories = state.settle(others, machines);
    }

    /// The same for the other copies. Call this before each second is dated.
    pub fn hear_copies(&self, others: &[Agreement], machines: usize) {
        let mut state = lock(&self.state);
        if !state.is_settled_by_histories && !state.settle(others, machines) && state.was_confirmed
        {
            state.correction = state.undoing.unwrap_or(state.correction);
        }
        state.is_in_doubt = !state.was_confirmed || state.undoing.is_some();
    }

    pub fn trouble(&self) -> Option<String> {
        let State { correction, is_in_doubt, .. } = *lock(&self.state);
        if is_in_doubt {
            let how = match correction {
                0 => "it records by its own".into(),
                _ => format!("it passes over a step of {} s in its own", -correction / 1000),
            };
            return Some(format!(
                "too few other clocks are heard to be sure of the time, so {how}"
            ));
        }
        let (seconds, way) =
            ((correction.abs() + 500) / 1000, if correction < 0 { "fast" } else { "slow" });
        (correction != 0).then(|| {
            format!(
                "its clock is {seconds} s {way} by the other machines', so it records by theirs"
            )
        })
    }

    fn origin(&self) -> i64 {
        of_machine() - since(self.began).as_millis() as i64
    }
}

impl State {
    /// Says whether a majority agrees on the time.
    fn settle(&mut self, others: &[Agreement], machines: usize) -> bool {
        // Our clock as it was before a step is a witness too, so one other of three will do.
        let before = self.undoing.map(|it| agreement(it, [0; 2]));
        let all = [others, before.as_slice()].concat();
        let Some(correction) = agreed(self.correction, &all, machines.max(FEWEST_MACHINES)) else {
            return false;
        };
        (self.correction, self.undoing, self.was_confirmed) = (correction, None, true);
        true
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

/// A correction with which a majority agrees: 0 if that will do, or else the `present` one.
pub fn agreed(present: i64, others: &[Agreement], machines: usize) -> Option<i64> {
    let all = [others, &[-SLACK_MS..=SLACK_MS]].concat();
    let has_majority = |it: &i64| 2 * all.iter().filter(|one| one.contains(it)).count() > machines;
    let mut sharpest = Vec::from(others);
    sharpest.sort_by_key(|it| it.end() - it.start());
    let middles = sharpest.iter().map(|it| it.start().midpoint(*it.end()));
    [0, present].into_iter().chain(middles).find(has_majority)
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

    const HOUR_MS: i64 = 3_600_000;

    /// The machine's clock leaps, and no other history answers. `copies` are the other copies' clocks, less ours.
    fn leap(clock: &Clock, ms: i64, copies: &[i64]) -> Second {
        clock.take_leap();
        let mut state = lock(&clock.state);
        state.machines_origin -= ms;
        state.recorded_origin = state.recorded_origin.map(|origin| origin - ms);
        drop(state);
        clock.calls_for_comparing();
        clock.hear(&[], 3);
        clock.hear_copies(&Vec::from_iter(copies.iter().map(|&it| agreement(it, [0; 2]))), 3);
        clock.take_leap()
    }

    fn is_in_doubt(clock: &Clock) -> bool {
        clock.trouble().is_some_and(|words| words.contains("to be sure of the time"))
    }

    #[test]
    fn a_step_of_one_clock_misdates_nothing_though_no_other_history_answers() {
        let clock = Clock::default();
        assert!(leap(&clock, HOUR_MS, &[-HOUR_MS]) < 1_800, "its time leaps with the wrong clock");
        assert!(clock.trouble().unwrap().contains("3600 s fast"));
    }

    // Limit: a-history-that-starts-alone-has-one-clock
    #[test]
    fn a_confirmed_time_goes_on_through_steps_that_nobody_can_check_and_says_so() {
        let clock = Clock::default();
        leap(&clock, 0, &[0]);
        assert_eq!((leap(&clock, 0, &[]), clock.trouble()), (0, None));
        for step in [HOUR_MS, -3 * HOUR_MS, HOUR_MS] {
            assert_eq!((leap(&clock, step, &[]), is_in_doubt(&clock)), (0, true));
        }
        assert_eq!((leap(&clock, HOUR_MS, &[]), clock.trouble()), (0, None));

        // It was the steady clock that had stood still, as in a paused virtual machine.
        assert_eq!(leap(&clock, HOUR_MS, &[]), 0);
        assert_eq!((leap(&clock, 0, &[0]), clock.trouble()), (3_600, None));
    }

    // Limit: a-history-that-starts-alone-has-one-clock
    #[test]
    fn a_clock_that_was_never_confirmed_is_followed_in_doubt_until_a_copy_is_heard() {
        let clock = Clock::default();
        assert_eq!((leap(&clock, 0, &[]), is_in_doubt(&clock)), (0, true));
        assert_eq!((leap(&clock, HOUR_MS, &[]), is_in_doubt(&clock)), (3_600, true));
        assert_eq!((leap(&clock, 0, &[0]), clock.trouble()), (0, None));
    }
}
