//! What clients sent and what they were told. Every attempt is a record of its own, retries too.

use serde::{Deserialize, Serialize};

use crate::{Fault, Name, Run, Time};

/// One line of a history file. A file tells of one production line, and begins with `Line`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    /// The line that the file tells of.
    Line(Name),
    /// The span in which every fault was recorded.
    Run(Run),
    /// Something done to the line.
    Fault(Fault),
    /// An attempt to write.
    Write(Write),
    /// A read that was answered.
    Read(Read),
    /// An attempt at a one-shot action, or a repeat that asks how it went.
    Action(Action),
    /// A copy's state, from a status call or from a simulator that sees it change.
    Status(Call, State),
}

/// Who was asked, and when.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    /// The copy.
    pub copy: Name,
    /// No later than the request left.
    pub begun: Time,
    /// No earlier than the answer came, or the client gave up.
    pub ended: Time,
}

/// What a copy says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// It may lack saved writes, and neither answers nor votes.
    CatchingUp,
    /// Its token has ended, and it has yet to hear from a majority.
    Provisional,
    /// It holds every saved write.
    Serving,
    /// It drives alone, under the arbiter's token.
    Survivor,
}

/// An attempt to write a batch of points.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Write {
    /// Who was asked, and when.
    pub call: Call,
    /// The batch. The audit sees most if no value is ever sent twice to one point, even in a retry.
    pub points: Vec<Written>,
    /// What the client was told.
    pub answer: WriteAnswer,
}

/// One point of a batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Written {
    /// Its tag.
    pub point: Name,
    /// The value sent.
    pub value: f64,
    /// The version in the answer, if any. A point's versions sort bytewise.
    pub version: Option<Name>,
}

/// What a client was told of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WriteAnswer {
    /// A majority has it.
    Saved,
    /// A survivor took it. It may be lost, or saved later under another version.
    Unsaved,
    /// It may or may not take effect, at any time: no answer, or no majority.
    InDoubt,
    /// It changed nothing and never will.
    Refused,
}

/// A read that was answered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    /// Who was asked, and when.
    pub call: Call,
    /// The state in the answer.
    pub state: State,
    /// Whether the copy had been connected, with no client writing, for long enough to converge.
    /// Settled reads must show every saved write, and agree unless a write began between them.
    pub settled: bool,
    /// What it showed.
    pub points: Vec<Reading>,
}

/// One point of a read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// Its tag.
    pub point: Name,
    /// Where its value came from.
    pub origin: Origin,
    /// Its value, if it has a good one.
    pub value: Option<f64>,
    /// Its version, if it has one.
    pub version: Option<Name>,
    /// What a survivor gave apart from the value, because no majority has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unsaved: Option<f64>,
    /// What a survivor that has restarted gave in place of a value.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_known: Option<f64>,
}

/// Where a reading's value came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Origin {
    /// A written point.
    Written,
    /// A measured or computed point, which has no value for a while after a start.
    Live,
}

/// An attempt at a one-shot action.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Action {
    /// Who was asked, and when.
    pub call: Call,
    /// The client's name for it.
    pub id: Name,
    /// What should move.
    pub actuator: Name,
    /// Where to, in percent of span.
    pub value: f32,
    /// For how long.
    pub duration_ms: u64,
    /// What the client was told, or `None` after an error or no answer.
    pub answer: Option<ActionAnswer>,
}

/// What a client was told of an action.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ActionAnswer {
    /// It ran for its whole time.
    Done,
    /// It began, and its end is not known yet.
    Running,
    /// It was ended early.
    Cut {
        /// After how long.
        ran_ms: u64,
    },
    /// It is saved, and may run until its deadline.
    Pending,
    /// It never ran and never will: its deadline passed.
    Expired,
    /// It never ran and never will: the gateway would not.
    Refused,
    /// It may have run.
    Unknown,
}
