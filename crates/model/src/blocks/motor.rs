//! Motors and on/off valves.

use serde::{Deserialize, Serialize};

use crate::{ActuatorId, Condition, PointId};

/// A motor or an on/off valve. Its output is 0 in the passive state and otherwise 100, unless it fails open.
#[derive(Clone, Debug, Serialize)]
pub struct Motor {
    /// Its tag, which is its actuator's.
    pub name: String,
    /// The actuator that it switches.
    pub actuator: ActuatorId,
    /// Whether its passive state is 100, so that to run is to close it.
    pub fails_open: bool,
    /// What switches it under [`Command::Auto`].
    pub auto: Option<OnOff>,
    /// All of these must hold for it to start. They do not stop it.
    pub permissives: Vec<Condition>,
    /// Any of these trips it.
    pub interlocks: Vec<Condition>,
    /// How the device shows that it has obeyed.
    pub confirmation: Option<Confirmation>,
    /// `.CMD`, written: the operator's [`Command`]. A trip sets it to stop.
    pub command: PointId,
    /// `.TRIP`, written: the first cause of its trip, until an operator writes 0.
    pub trip: PointId,
    /// `.HELD`, written with every stop: 1 until control has carried out a later command.
    pub held: PointId,
    /// `.LOCKED`, written with every lock-out: the trip, until control has carried out a reset.
    pub locked: PointId,
    /// `.ON`, written by control, if the motor has an automatic mode: 1 while it is switched on.
    pub on: Option<PointId>,
    /// `.STATE`, computed: what it is doing.
    pub state: PointId,
}

impl Motor {
    /// The value of `.TRIP` that stands for the first interlock. The others follow.
    pub const FIRST_INTERLOCK: u8 = 10;
    /// That for the first interlock when it could not be judged. The others follow.
    pub const FIRST_BAD_READING: u8 = 50;
    /// The most interlocks that one motor can have.
    pub const MAX_INTERLOCKS: usize = 32;
    /// The name of each value of `.STATE`.
    pub const STATES: &[&str] =
        &["stopped", "running", "starting", "stopping", "blocked", "tripped"];
    /// The highest value of `.STATE`.
    pub const LAST_STATE: u8 = Self::STATES.len() as u8 - 1;

    /// The points that control computes or replies to.
    pub fn kept_points(&self) -> impl Iterator<Item = PointId> {
        [self.command, self.trip, self.held, self.locked, self.state].into_iter().chain(self.on)
    }
}

/// On/off control. Between the two thresholds nothing changes.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct OnOff {
    /// The point that it watches.
    pub pv: PointId,
    /// The reading at which it switches on.
    pub start: f64,
    /// The reading at which it switches off, on either side of `start`.
    pub stop: f64,
}

/// A device's answer to its output.
#[derive(Clone, Debug, Serialize)]
pub struct Confirmation {
    /// What holds while it runs, or is open.
    pub when: Condition,
    /// How long the answer may differ from the output before that is a trip.
    pub within_s: f64,
}

/// What the operator asks of a motor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Command {
    /// Off, or closed.
    Stop = 0,
    /// On, or open.
    Run = 1,
    /// As its on/off control says.
    Auto = 2,
}

impl Command {
    /// The name of each value, as in the file.
    pub const NAMES: &[&str] = &["stop", "run", "auto"];

    /// The command that a point's value stands for.
    pub fn of(value: f64) -> Self {
        match value.round() as u8 {
            1 => Self::Run,
            2 => Self::Auto,
            _ => Self::Stop,
        }
    }

    /// The value that stands for this command.
    pub fn value(self) -> f64 {
        (self as u8).into()
    }
}
