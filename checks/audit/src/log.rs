//! A gateway's log, as an outsider reads it. Fields and kinds that the audit does not know are ignored.

use serde::{Deserialize, Deserializer};

use crate::{Name, Time};

/// One line of a gateway's log.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct LogRecord {
    /// When the gateway decided.
    pub t: Time,
    /// What it decided.
    #[serde(flatten)]
    pub event: LogEvent,
}

/// What a gateway did.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum LogEvent {
    /// It started, or began a new file in the same life.
    Start {
        /// Its line.
        line: Name,
        /// Its name on the line.
        gateway: Name,
        /// This life of the process.
        #[serde(default, deserialize_with = "text_or_number")]
        boot: Name,
        /// Its actuators, in the order of a cycle's values.
        #[serde(default)]
        actuators: Vec<Name>,
    },
    /// It accepted outputs for all its actuators, computed from a scan.
    Cycle {
        /// The command's epoch.
        epoch: u64,
        /// The copy that sent it.
        holder: Name,
        /// Its number, which rises within an epoch.
        cycle: u64,
        /// The time since the scan from which it was computed.
        #[serde(default)]
        input_age_ms: f64,
        /// The outputs in percent of span. No promise depends on them, so they may be left out.
        #[serde(default)]
        values: Vec<f32>,
    },
    /// It accepted a command that only kept the outputs where they were. That ends no gap.
    Hold {
        /// The command's epoch.
        epoch: u64,
        /// The copy that sent it.
        holder: Name,
        /// Its number, in one series with the cycles', if the log gives it.
        #[serde(default)]
        cycle: Option<u64>,
        /// Where it kept them, if the log says.
        #[serde(default)]
        values: Vec<f32>,
    },
    /// It accepted a one-shot action.
    Action {
        /// The command's epoch.
        epoch: u64,
        /// The copy that sent it.
        holder: Name,
        /// The client's name for the action.
        #[serde(deserialize_with = "text_or_number")]
        id: Name,
        /// What moved.
        actuator: Name,
        /// Where to, in percent of span.
        value: f32,
        /// For how long.
        duration_ms: u64,
    },
    /// An action ran for its whole time.
    ActionDone {
        /// The client's name for it.
        id: Name,
    },
    /// An action was ended early.
    ActionCut {
        /// The client's name for it.
        id: Name,
        /// After how long.
        ran_ms: u64,
    },
    /// A holder's window ended.
    WindowClosed {
        /// The window's epoch.
        epoch: u64,
        /// Its holder.
        holder: Name,
        /// How it ended.
        why: Closure,
    },
    /// It turned commands away.
    Rejected {
        /// How many.
        #[serde(default)]
        count: u64,
    },
    /// It moved its actuators to their safe state.
    SafeState,
    /// It noted how long it has waited for a command, for its next life's sake.
    Uncommanded,
    /// Something on which no promise depends.
    #[serde(other)]
    Other,
}

/// How a window ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Closure {
    /// The lease ran out. A renewal may open another window in the same epoch.
    Expired,
    /// A later epoch revoked the lease, for good.
    Fenced,
}

fn text_or_number<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Name, D::Error> {
    Ok(match serde_json::Value::deserialize(deserializer)? {
        serde_json::Value::String(text) => text.into(),
        other => other.to_string().into(),
    })
}
