//! The control blocks of a line, as configured. Operators reach a block only through its points.

use serde::Deserialize;

use crate::{ActuatorId, PointId};

/// A PID loop.
#[derive(Clone, Debug)]
pub struct Loop {
    /// Its tag.
    pub name: String,
    /// The sensor that it controls.
    pub pv: PointId,
    /// The actuator that it moves.
    pub actuator: ActuatorId,
    /// Whether the output rises with the measurement, as a cooling valve's does.
    pub direct: bool,
    /// The lowest and highest output, in percent.
    pub output_limits: (f64, f64),
    /// Its own points.
    pub points: LoopPoints,
}

/// The points that a loop brings with it. Each is named after the loop, with the suffix shown.
#[derive(Clone, Copy, Debug)]
pub struct LoopPoints {
    /// `.SP`, written: the setpoint.
    pub setpoint: PointId,
    /// `.MODE`, written: the [`Mode`] that the operator wants.
    pub mode: PointId,
    /// `.MAN`, written: each write made in manual moves the output there.
    pub manual: PointId,
    /// `.GAIN`, written: percent of output for each percent of the measurement's span.
    pub gain: PointId,
    /// `.TI`, written: the integral time in seconds, if it has integral action.
    pub integral: Option<PointId>,
    /// `.TD`, written: the derivative time in seconds, if it has derivative action.
    pub derivative: Option<PointId>,
    /// `.OUT`, computed: the output in percent.
    pub output: PointId,
    /// `.WSP`, computed: the setpoint that it is working to.
    pub working_setpoint: PointId,
    /// `.MANSEEN`, computed: the last `.MAN` that a holder dealt with, for its successor.
    pub manual_seen: PointId,
}

impl Loop {
    /// The point from which it normally takes its setpoint.
    pub fn setpoint(&self) -> PointId {
        self.points.setpoint
    }
}

/// Who sets a loop's output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    /// The operator.
    Manual = 0,
    /// The loop, from its written setpoint.
    Auto = 1,
}

impl Mode {
    /// The mode that a point's value stands for.
    pub fn of(value: f64) -> Self {
        if value < 0.5 { Self::Manual } else { Self::Auto }
    }
}

/// A motor or an on/off valve: its output is 0 or 100.
#[derive(Clone, Debug)]
pub struct Motor {
    /// Its tag, which is its actuator's.
    pub name: String,
    /// The actuator that it switches.
    pub actuator: ActuatorId,
    /// What switches it under [`Command::Auto`].
    pub auto: Option<OnOff>,
    /// `.CMD`, written: the operator's [`Command`].
    pub command: PointId,
    /// `.STATE`, computed: 1 while it is switched on.
    pub state: PointId,
}

/// On/off control. Between the two thresholds nothing changes.
#[derive(Clone, Copy, Debug)]
pub struct OnOff {
    /// The sensor that it watches.
    pub pv: PointId,
    /// The reading at which it switches on.
    pub start: f64,
    /// The reading at which it switches off, on either side of `start`.
    pub stop: f64,
}

/// What the operator asks of a motor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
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
    /// The command that a point's value stands for.
    pub fn of(value: f64) -> Self {
        match value.round() as u8 {
            1 => Self::Run,
            2 => Self::Auto,
            _ => Self::Stop,
        }
    }
}
