//! PID loops.

use serde::{Deserialize, Serialize};

use crate::{ActuatorId, Condition, GatewayId, PointId};

/// A PID loop.
#[derive(Clone, Debug, Serialize)]
pub struct Loop {
    /// Its tag.
    pub name: String,
    /// The gateway whose scans run it.
    pub gateway: GatewayId,
    /// The measurement that it controls: a sensor, or any other point.
    pub pv: PointId,
    /// The actuator that it moves in the end, through any other loops. Of several, the first.
    pub actuator: ActuatorId,
    /// Where its output goes.
    pub target: Target,
    /// Where its setpoint comes from in [`Mode::Cascade`].
    pub remote: Option<Remote>,
    /// Its mode until an operator chooses one.
    pub normal_mode: Mode,
    /// Whether the output rises with the measurement, as a cooling valve's does.
    pub direct: bool,
    /// The lowest and highest output, in percent.
    pub output_limits: (f64, f64),
    /// The points that its output competes with, while it is controlling.
    pub rivals: Vec<(Select, PointId)>,
    /// If there is one, it takes a new measurement only when this point changes.
    pub sample: Option<PointId>,
    /// A disturbance that moves the output before the measurement shows it.
    pub feedforward: Option<Feedforward>,
    /// What overrides the output in any mode.
    pub tracking: Option<Tracking>,
    /// Whether it stays in manual after a bad measurement, tracking or the safe state.
    pub latch: bool,
    /// Its own points.
    pub points: LoopPoints,
}

/// The points that a loop brings with it. Each is named after the loop, with the suffix shown.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct LoopPoints {
    /// `.SP`, written: the setpoint in automatic. Its span also limits a remote setpoint.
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
    /// `.RAMP`, written: how far the working setpoint may move in a minute, if that is limited.
    pub ramp: Option<PointId>,
    /// `.HELD`, written by control, if the loop latches: 1 from when it does until it is released.
    pub held: Option<PointId>,
    /// `.OUT`, computed: the output in percent.
    pub output: PointId,
    /// `.WSP`, computed: the setpoint that it is working to.
    pub working_setpoint: PointId,
    /// `.ACTUAL`, computed: the [`Mode`] that it is in.
    pub actual_mode: PointId,
}

impl Loop {
    /// The point that holds its setpoint in its normal mode. In cascade that is not a written one.
    pub fn setpoint(&self) -> PointId {
        match self.normal_mode {
            Mode::Cascade => self.points.working_setpoint,
            _ => self.points.setpoint,
        }
    }

    /// The written points that say what it works to, and how.
    pub fn settings(&self) -> impl Iterator<Item = PointId> {
        let it = self.points;
        let ratio = match self.remote {
            Some(Remote::Ratio { ratio, .. }) => Some(ratio),
            _ => None,
        };
        [it.setpoint].into_iter().chain(self.tuning()).chain(ratio)
    }

    /// Those of them that are an engineer's.
    pub fn tuning(&self) -> impl Iterator<Item = PointId> {
        let (it, forward) = (self.points, self.feedforward.map(|it| it.gain));
        [Some(it.gain), it.integral, it.derivative, it.ramp, forward].into_iter().flatten()
    }

    /// The points of others that go into its arithmetic.
    pub fn inputs(&self) -> impl Iterator<Item = PointId> {
        let remote = match self.remote {
            Some(Remote::Ratio { of: point, .. } | Remote::Point(point)) => [Some(point), None],
            Some(Remote::Master { output, ratio }) => [Some(output), ratio.map(|it| it.0)],
            Some(Remote::Outer) | None => [None; 2],
        };
        let others = [Some(self.pv), self.sample, self.feedforward.map(|it| it.from)];
        others.into_iter().chain(remote).flatten().chain(self.rivals.iter().map(|it| it.1))
    }

    /// The points that control computes or replies to.
    pub fn kept_points(&self) -> impl Iterator<Item = PointId> {
        let it = self.points;
        [it.mode, it.manual, it.output, it.working_setpoint, it.actual_mode]
            .into_iter()
            .chain(it.held)
    }
}

/// Where a loop's output goes.
#[derive(Clone, Debug, Serialize)]
pub enum Target {
    /// To one actuator, or to several in a split range.
    Legs(Vec<Leg>),
    /// To the setpoint of the loop at this position in [`Line::loops`](crate::Line::loops).
    Inner(usize),
    /// To the setpoints of the loops at these positions, which may be behind other gateways.
    Followers(Vec<usize>),
    /// To the selector of the loop at this position, as one of its [`Loop::rivals`].
    Selector(usize),
}

impl Target {
    /// The positions of the loops that it goes to.
    pub fn loops(&self) -> &[usize] {
        match self {
            Self::Legs(_) => &[],
            Self::Inner(at) | Self::Selector(at) => std::slice::from_ref(at),
            Self::Followers(all) => all,
        }
    }
}

/// Which of two outputs a selector passes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Select {
    /// The higher, so the rival is a floor.
    High,
    /// The lower, so the rival is a ceiling. It wins over a floor.
    Low,
}

/// An actuator, and the part of a loop's output that strokes it.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Leg {
    /// The actuator.
    pub actuator: ActuatorId,
    /// The output at which it is at 0%.
    pub closed_at: f64,
    /// The output at which it is at 100%, on either side of `closed_at`.
    pub open_at: f64,
}

impl Leg {
    /// Where this output of the loop puts the actuator.
    pub fn position(self, output: f64) -> f64 {
        (100.0 * (output - self.closed_at) / (self.open_at - self.closed_at)).clamp(0.0, 100.0)
    }

    /// Whether the actuator's position is simply the loop's output.
    pub fn is_whole(self) -> bool {
        (self.closed_at, self.open_at) == (0.0, 100.0)
    }
}

/// Where a loop's setpoint comes from in [`Mode::Cascade`].
#[derive(Clone, Copy, Debug, Serialize)]
pub enum Remote {
    /// From the loop whose [`Target::Inner`] it is.
    Outer,
    /// From a multiple of another point.
    Ratio {
        /// That point: the wild flow.
        of: PointId,
        /// `.RATIO`, written: the multiple.
        ratio: PointId,
    },
    /// From a loop that has this one among its [`Target::Followers`].
    Master {
        /// That loop's `.OUT`, which spans the limits of the setpoint.
        output: PointId,
        /// Or else the setpoint is a multiple of this wild flow, and the output spans these multiples.
        ratio: Option<(PointId, (f64, f64))>,
    },
    /// From any point, as it is.
    Point(PointId),
}

/// A disturbance that is added to a loop's output.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Feedforward {
    /// The point that measures it.
    pub from: PointId,
    /// `.FF`, written: percent of output for each of that point's units.
    pub gain: PointId,
}

/// An override of a loop's output.
#[derive(Clone, Debug, Serialize)]
pub struct Tracking {
    /// It applies while any of these holds.
    pub when: Vec<Condition>,
    /// The output meanwhile, in percent.
    pub output: f64,
}

/// Who sets a loop's output. An operator can ask for the first three.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    /// The operator.
    Manual = 0,
    /// The loop, from its written setpoint.
    Auto = 1,
    /// The loop, from its [`Remote`] setpoint.
    Cascade = 2,
    /// Nobody: no loop below it is listening, or its actuator's device is out of reach.
    #[serde(skip_deserializing)]
    Initializing = 3,
    /// Its [`Tracking`].
    #[serde(skip_deserializing)]
    Tracking = 4,
}

impl Mode {
    /// The name of each value, as in the file.
    pub const NAMES: &[&str] = &["manual", "auto", "cascade", "initializing", "tracking"];

    /// The mode that a point's value stands for.
    pub fn of(value: f64) -> Self {
        match value.round() as u8 {
            1 => Self::Auto,
            2 => Self::Cascade,
            3 => Self::Initializing,
            4 => Self::Tracking,
            _ => Self::Manual,
        }
    }

    /// The value that stands for this mode.
    pub fn value(self) -> f64 {
        (self as u8).into()
    }
}
