//! One-shot actions: a dose or a timed pulse, which must never run twice.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ActuatorId, Stamp};

/// The name that a client gave to an action.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ActionId(pub String);

/// An action, bound to one life of its actuator's gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Action {
    /// The client's name for it.
    pub id: ActionId,
    /// What it moves.
    pub actuator: ActuatorId,
    /// Where to, in percent of span.
    pub value: f32,
    /// For how long.
    #[serde(deserialize_with = "crate::bounded::span")]
    pub duration: Duration,
    /// The gateway's stamp from before the id was looked up. The deadline counts from it.
    pub stamp: Stamp,
}

impl Action {
    /// The longest that one may run. Nobody can call an action back,
    /// so a slip of the finger must not hold a valve for days.
    pub const LONGEST: Duration = Duration::from_secs(3600);

    /// Whether an action may have this value and this duration.
    pub fn is_in_range(value: f32, duration: Duration) -> bool {
        (0.0..=100.0).contains(&value) && !duration.is_zero() && duration <= Self::LONGEST
    }
}

/// What a gateway says of an action. Disks hold these by number, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// Its device was switched on and off on time.
    Done,
    /// Its deadline passed first. It never ran and never will.
    Expired,
    /// The actuator was busy or interlocked. It never ran and never will.
    Refused,
    /// The gateway has restarted or forgotten. It may have run, and will not run now.
    Unknown,
    /// The gateway accepted it, and has yet to say how it ended.
    Running,
    /// It was ended early or late, or its end was not seen.
    Cut {
        /// For how long the gateway saw it held. With [`Cut::Late`] or [`Cut::ClocksDisagree`], the longest that it can have run.
        ran: Duration,
        /// What ended it.
        why: Cut,
    },
    /// The gateway remembers another action of this id. This one never ran and never will.
    Reused,
}

impl Outcome {
    /// Whether there is nothing more to learn from the gateway.
    pub fn is_final(self) -> bool {
        self != Self::Running
    }

    /// How much it tells. A gateway's last word beats `Unknown`, which only says that it has
    /// forgotten. A log that has lost its tail shows too short a run, so the longest is the true one.
    pub fn rank(self) -> [u64; 3] {
        match self {
            Self::Running => [2, 0, 0],
            Self::Unknown => [3, 0, 0],
            Self::Reused => [4, 0, 0],
            Self::Expired => [5, 0, 0],
            Self::Refused => [6, 0, 0],
            Self::Cut { ran, why } => [7, ran.as_millis() as u64, why as u64],
            Self::Done => [8, 0, 0],
        }
    }
}

/// Why an action did not run for just its time. Disks hold these by number, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cut {
    /// The gateway stopped. A real device may have gone on until its watchdog tripped.
    GatewayRestart,
    /// Its device fell silent, refused a write or never acknowledged this one. It may have gone on in the same way.
    DeviceLost,
    /// Commands stopped, and the gateway moved its actuators to their safe state.
    SafeState,
    /// One of its actuator's interlocks came to hold.
    Interlock,
    /// Its end reached the device late, because the gateway stalled or the device was slow.
    Late,
    /// It was on time by its gateway's clock, but not by a copy's, and too few others tell which is right.
    ClocksDisagree,
    /// Its gateway's partner took over. The device may have gone on until that one's first command.
    Switch,
    /// A revision has removed its actuator, or changed how that is wired or dosed.
    Revision,
}
