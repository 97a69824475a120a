//! Motors and on/off valves. Nothing here starts by itself after a trip.

use baton_model::{ActuatorId, Command, Motor, OnOff, PointId};
use serde::Serialize;
use strum::VariantArray;
use utoipa::ToSchema;

use crate::hold::Hold;
use crate::layout::{Layout, Slot, Source};
use crate::scan::{Millis, Order, Scan};
use crate::state::Cell;
use crate::watch::{GRACE_S, Guards, Timer, Verdict, Watch};
use crate::{Shown, State};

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
    /// It should have been running, and was found off when its gateway or its device came back.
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

#[derive(Debug)]
pub struct MotorBlock {
    point: PointId,
    actuator: Cell<f32>,
    stops_when_safe: bool,
    auto: Option<(Source, OnOff)>,
    permissives: Guards,
    interlocks: Guards,
    /// What shows that it runs, and how long that may disagree.
    feedback: Option<(Watch, f64)>,
    command: Slot,
    trip: Slot,
    hold: Hold,

    /// It has none until the motor's device has been read once.
    state: Cell<Option<f32>>,
    unconfirmed: Timer,
    lost: Timer,
    bad_input: Timer,
    /// When control last tripped it. An order from before that was not meant for this trip.
    tripped_at: Cell<Millis>,
}

impl MotorBlock {
    pub fn new(layout: &mut Layout<'_>, config: &Motor) -> Self {
        let confirmation = config.confirmation.as_ref();
        layout.named(&("motor", config.state));
        let (lost, tripped_at) = (Timer::new(layout), layout.cell());
        layout.named(&("conditions", Motor { actuator: ActuatorId(0), ..config.clone() }));
        Self {
            point: config.state,
            actuator: layout.output(config.actuator),
            stops_when_safe: layout.line.actuators[config.actuator.index()].safe.is_some(),
            auto: config.auto.map(|auto| (layout.source(auto.pv), auto)),
            permissives: Guards::permissives(layout, &config.name, &config.permissives),
            interlocks: Guards::interlocks(layout, &config.name, &config.interlocks),
            feedback: confirmation.map(|it| (Watch::new(layout, &it.when), it.within_s)),
            command: layout.slot(config.command),
            trip: layout.slot(config.trip),
            hold: Hold::new(layout, config.held),
            state: layout.kept(config.state),
            unconfirmed: Timer::new(layout),
            lost,
            bad_input: Timer::new(layout),
            tripped_at,
        }
    }

    /// To start and to reset are orders. To stop and to lock out hold whenever they arrive.
    pub fn take_orders(&self, scan: &mut Scan<'_>) {
        // An old order to run needs no such care: the motor is found off, and trips.
        let is_old = self.hold.is_inherited(scan) && scan.order(self.command, 0) != Order::Timely;
        if is_old && self.command(scan) == Command::Auto {
            scan.reply(self.command, Command::Stop.value());
        }
        let tripped_at = scan.get(self.tripped_at);
        if self.command(scan) != Command::Stop {
            scan.refuse_if_late(self.command, tripped_at);
        }
        if Trip::of(scan.setting(self.trip)).is_none() {
            scan.refuse_if_late(self.trip, tripped_at);
        }
    }

    pub fn run(&self, scan: &mut Scan<'_>) {
        let (upset, is_known) = (scan.upset(self.actuator), scan.get(self.state).is_some());
        let is_long_lost = self.lost.has_lasted(scan, upset.is_lost, GRACE_S);
        let (interlocks, permissives) = (self.interlocks.check(scan), self.permissives.check(scan));
        if !is_known && upset.is_lost {
            // The gateway tells of the safe state only once.
            let cause = self.is_stopped_by_safe_state(scan).then_some(Trip::SafeState);
            if self.latch(scan, cause) {
                scan.reply(self.command, Command::Stop.value());
            }
            scan.protect(self.actuator);
            return scan.drive(self.actuator, 0.0);
        }
        let is_ordered = scan.order(self.command, 0) == Order::Timely;
        let was_left_on = !is_known || scan.before.get(self.actuator) >= 50.0;
        let was_on = was_left_on && scan.output(self.actuator) >= 50.0;
        let feedback = self.feedback.as_ref().and_then(|(it, _)| it.check(scan, !was_on));
        let is_found_off = was_left_on && !was_on && !is_ordered;
        let cause = self.cause_to_trip(scan, was_on, is_found_off, interlocks, feedback);
        let tripped = self.latch(scan, cause);

        // An order to run that cannot be obeyed now must not lie in wait, and start it later.
        let refused = !was_on && (matches!(permissives, Verdict::Obstacle(_)) || is_long_lost);
        let forced_on = upset.forced_to.map(|position| position >= 50.0);
        if tripped || forced_on == Some(false) || (refused && self.command(scan) == Command::Run) {
            scan.reply(self.command, Command::Stop.value());
        }
        self.hold.note(scan, self.command(scan) == Command::Stop);
        let free = (interlocks, permissives) == (Verdict::Clear, Verdict::Clear) && !upset.is_lost;
        let may_run = !tripped && !matches!(interlocks, Verdict::Obstacle(_)) && (was_on || free);
        let on = (self.is_wanted(scan, was_on) || forced_on == Some(true)) && may_run;
        if forced_on == Some(true) && !on {
            scan.protect(self.actuator);
        }
        scan.drive(self.actuator, if on { 100.0 } else { 0.0 });

        let state = match (on, feedback) {
            _ if tripped => MotorState::Tripped,
            (true, Some(false)) => MotorState::Starting,
            (true, _) => MotorState::Running,
            (false, Some(true)) => MotorState::Stopping,
            (false, _) if free => MotorState::Stopped,
            (false, _) => MotorState::Blocked,
        };
        scan.set(self.state, Some((state as u8).into()));
    }

    /// What a motor is doing is not known while its device is out of reach.
    pub fn shown(&self, state: &State) -> Shown {
        let value = state.get(self.state).filter(|_| self.lost.since(state).is_none());
        Shown { point: self.point, value, deadband: 0.0 }
    }

    fn cause_to_trip(
        &self,
        scan: &mut Scan<'_>,
        was_on: bool,
        is_found_off: bool,
        interlocks: Verdict,
        feedback: Option<bool>,
    ) -> Option<Trip> {
        let within_s = self.feedback.as_ref().map_or(0.0, |&(_, within_s)| within_s);
        let is_timing = self.unconfirmed.since(scan.before).is_some();
        // A reading in doubt neither starts the time nor starts it again.
        let disagrees = feedback.map_or(is_timing, |is_running| is_running != was_on);
        let disobeys = self.unconfirmed.has_lasted(scan, disagrees, within_s) && feedback.is_some();
        match (self.command(scan), interlocks) {
            _ if self.is_stopped_by_safe_state(scan) => Some(Trip::SafeState),
            (Command::Run | Command::Auto, Verdict::Obstacle(first)) => {
                Some(Trip::Interlock(first))
            }
            (Command::Run, _) if is_found_off => Some(Trip::FoundStopped),
            _ if disobeys => Some(if was_on { Trip::NotRunning } else { Trip::NotStopped }),
            _ => None,
        }
    }

    fn is_stopped_by_safe_state(&self, scan: &Scan<'_>) -> bool {
        let was_safe = scan.upset(self.actuator).was_safe && self.stops_when_safe;
        was_safe && self.command(scan) != Command::Stop
    }

    /// Records the cause unless an earlier one stands. Returns whether the motor is tripped.
    fn latch(&self, scan: &mut Scan<'_>, cause: Option<Trip>) -> bool {
        let earlier = Trip::of(scan.setting(self.trip));
        if let (None, Some(cause)) = (earlier, cause) {
            scan.reply(self.trip, cause.value());
            scan.set(self.tripped_at, scan.now);
        }
        earlier.or(cause).is_some()
    }

    fn command(&self, scan: &Scan<'_>) -> Command {
        Command::of(scan.setting(self.command))
    }

    fn is_wanted(&self, scan: &mut Scan<'_>, was_on: bool) -> bool {
        let Some((sensor, OnOff { start, stop, .. })) = self.auto else {
            return self.command(scan) == Command::Run;
        };
        let toward_start = scan.read(sensor).map(|reading| (reading - stop) / (start - stop));
        let is_blind = self.bad_input.has_lasted(scan, toward_start.is_none(), GRACE_S);
        match (self.command(scan), toward_start) {
            (Command::Auto, Some(toward)) => toward >= 1.0 || (was_on && toward > 0.0),
            (Command::Auto, None) => was_on && !is_blind,
            (command, _) => command == Command::Run,
        }
    }
}
