//! Motors and on/off valves. Nothing here starts by itself after a trip.

use baton_model::{Command, Line, Motor, OnOff};
use serde::Serialize;
use strum::VariantArray;
use utoipa::ToSchema;

use crate::scan::Scan;
use crate::watch::{Guards, Timer, Verdict, Watch};

/// What a motor is doing: the value of its `.STATE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema, VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum MotorState {
    /// Off, and free to start.
    Stopped = 0,
    /// On.
    Running = 1,
    /// Switched on, and not yet confirmed.
    Starting = 2,
    /// Switched off, and not yet confirmed.
    Stopping = 3,
    /// Off, and a permissive or an interlock forbids a start.
    Blocked = 4,
    /// Off until an operator resets it.
    Tripped = Motor::LAST_STATE as isize,
}

impl MotorState {
    /// The state that a point's value stands for.
    pub fn of(value: f64) -> Option<Self> {
        Self::VARIANTS.iter().copied().find(|&state| f64::from(state as u8) == value)
    }
}

/// The first cause of a motor's trip: the value of its `.TRIP`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trip {
    /// Someone wrote a value that stands for nothing else, such as 1, to lock it out.
    LockedOut,
    /// Commands stopped, and the gateway switched it off.
    SafeState,
    /// A new holder found it off with an order to run, or tripped in automatic. The last one may
    /// have tripped it, and died before that was saved.
    FoundStopped,
    /// It was switched on, and did not confirm that in time, or ceased to.
    NotRunning,
    /// It was switched off, and did not confirm that in time.
    NotStopped,
    /// The interlock at this position in its list.
    Interlock(usize),
}

impl Trip {
    /// The trip that a point's value stands for. Only 0 stands for none.
    pub fn of(value: f64) -> Option<Self> {
        let trip = match value.round() as u8 {
            2 => Self::SafeState,
            3 => Self::FoundStopped,
            4 => Self::NotRunning,
            5 => Self::NotStopped,
            code => match code.checked_sub(Motor::FIRST_INTERLOCK) {
                Some(position) => Self::Interlock(position.into()),
                None => Self::LockedOut,
            },
        };
        (value != 0.0).then_some(trip)
    }

    fn value(self) -> f64 {
        match self {
            Self::LockedOut => 1.0,
            Self::SafeState => 2.0,
            Self::FoundStopped => 3.0,
            Self::NotRunning => 4.0,
            Self::NotStopped => 5.0,
            Self::Interlock(position) => f64::from(Motor::FIRST_INTERLOCK) + position as f64,
        }
    }
}

/// Whether the motor runs is read from its output, and whether it has tripped from its point.
#[derive(Debug)]
pub struct MotorBlock {
    config: Motor,
    stops_when_safe: bool,
    permissives: Guards,
    interlocks: Guards,
    feedback: Option<Watch>,
    unconfirmed: Timer,
}

impl MotorBlock {
    pub fn new(line: &Line, config: &Motor) -> Self {
        Self {
            config: config.clone(),
            stops_when_safe: line.actuators[config.actuator.index()].safe.is_some(),
            permissives: Guards::permissives(&config.permissives),
            interlocks: Guards::interlocks(&config.interlocks),
            feedback: config
                .confirmation
                .as_ref()
                .map(|confirmation| Watch::new(&confirmation.when)),
            unconfirmed: Timer::default(),
        }
    }

    pub fn run(&mut self, scan: &mut Scan<'_>) {
        let was_on = scan.output(self.config.actuator) >= 50.0;
        let (interlocks, permissives) = (self.interlocks.check(scan), self.permissives.check(scan));
        let feedback = self.feedback.as_mut().and_then(|watch| watch.check(scan, 0.0, !was_on));
        let cause = self.cause_to_trip(scan, was_on, interlocks, feedback);
        let tripped = self.latch(scan, cause);
        if tripped {
            scan.interlock(self.config.actuator);
        }

        // An order to run that cannot be obeyed now must not lie in wait, and start it later.
        let refused = !was_on && matches!(permissives, Verdict::Obstacle(_));
        if tripped || (refused && self.command(scan) == Command::Run) {
            scan.save(self.config.command, Command::Stop.value());
        }
        let free = (interlocks, permissives) == (Verdict::Clear, Verdict::Clear);
        let on = self.is_wanted(scan, was_on) && (was_on || free);
        scan.drive(self.config.actuator, if on { 100.0 } else { 0.0 });

        let state = match (on, feedback) {
            _ if tripped => MotorState::Tripped,
            (true, Some(false)) => MotorState::Starting,
            (true, _) => MotorState::Running,
            (false, Some(true)) => MotorState::Stopping,
            (false, _) if free => MotorState::Stopped,
            (false, _) => MotorState::Blocked,
        };
        scan.publish(self.config.state, (state as u8).into());
    }

    fn cause_to_trip(
        &mut self,
        scan: &Scan<'_>,
        was_on: bool,
        interlocks: Verdict,
        feedback: Option<bool>,
    ) -> Option<Trip> {
        let within_s = self.config.confirmation.as_ref().map_or(0.0, |c| c.within_s);
        let disobeys = self.unconfirmed.has_lasted(scan, feedback == Some(!was_on), within_s);
        match (self.command(scan), interlocks) {
            (Command::Run | Command::Auto, _) if scan.after_safe_state && self.stops_when_safe => {
                Some(Trip::SafeState)
            }
            (Command::Run | Command::Auto, Verdict::Obstacle(first)) => {
                Some(Trip::Interlock(first))
            }
            (Command::Run, _) if scan.resumed && !was_on => Some(Trip::FoundStopped),
            // In automatic it is rightly off at times, so its output alone proves nothing.
            (Command::Auto, _) if scan.was_left_interlocked(self.config.actuator) => {
                Some(Trip::FoundStopped)
            }
            _ if disobeys => Some(if was_on { Trip::NotRunning } else { Trip::NotStopped }),
            _ => None,
        }
    }

    /// Records the cause unless an earlier one stands. Returns whether the motor is tripped.
    fn latch(&self, scan: &mut Scan<'_>, cause: Option<Trip>) -> bool {
        let earlier = Trip::of(scan.values.setting(self.config.trip));
        if let (None, Some(cause)) = (earlier, cause) {
            scan.save(self.config.trip, cause.value());
        }
        earlier.or(cause).is_some()
    }

    fn command(&self, scan: &Scan<'_>) -> Command {
        Command::of(scan.values.setting(self.config.command))
    }

    fn is_wanted(&self, scan: &Scan<'_>, was_on: bool) -> bool {
        match (self.command(scan), self.config.auto) {
            (Command::Run, _) => true,
            (Command::Auto, Some(OnOff { pv, start, stop })) => {
                scan.values.get(pv).is_some_and(|reading| {
                    let toward_start = (reading - stop) / (start - stop);
                    toward_start >= 1.0 || (was_on && toward_start > 0.0)
                })
            }
            _ => false,
        }
    }
}
