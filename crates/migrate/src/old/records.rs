//! The facts in a copy's file. They only add to one another, so their order does not matter.

use std::time::Duration;

use baton_log::Version;
use baton_model::{Outcome, Stamp};
use serde::{Deserialize, Deserializer};

/// A counter, a copy and its boot id.
type Ballot = (u64, u8, u64);

/// Versions had the same three parts.
fn version<'de, D: Deserializer<'de>>(from: D) -> Result<Version, D::Error> {
    Ballot::deserialize(from).map(|(counter, author, boot)| Version(counter, author, boot, 0))
}

/// In a file, `R` is a place in the heading's list of names.
#[derive(Clone, Debug, Deserialize)]
pub enum Record<R = Name> {
    /// A value that is saved.
    Shown(R, #[serde(deserialize_with = "version")] Version, f64),
    /// A batch that may be saved.
    Pending(Batch<R>),
    /// The pending batch of this version is saved.
    Saved(#[serde(deserialize_with = "version")] Version),
    /// A survivor took this batch, or drove on it.
    Unsaved(Batch<R>),
    /// What is known of an action's id, and for how long it has been.
    Action(String, Entry<R>, Duration),
    /// The write of this version has failed.
    Withdrawn(#[serde(deserialize_with = "version")] Version),
    /// A later save may have counted on the pending batch of this version, so no withdrawal undoes it.
    Bound(#[serde(deserialize_with = "version")] Version),
    /// A survivor's control had this value from elsewhere. It may be part of a batch, or never have been saved.
    Inherited(R, #[serde(deserialize_with = "version")] Version, f64),
}

/// Values that share a version.
#[derive(Clone, Debug, Deserialize)]
pub struct Batch<R = Name> {
    #[serde(deserialize_with = "version")]
    pub version: Version,
    pub values: Vec<(R, f64)>,
}

/// Something that has a value.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub enum Name {
    Point(String),
    /// The era of this gateway's sensors, which is the first part of its version.
    Incarnation(String),
    /// The same for what its cycles compute.
    Epoch(String),
    /// When this point's last order was given.
    Issued(String),
    /// A file lists these apart.
    #[serde(skip)]
    Actuator(String),
}

/// Each id was an instance of single-decree Paxos, and this is an acceptor's state.
#[derive(Clone, Debug, Deserialize)]
pub enum Entry<R = Name> {
    Open { promised: Ballot, proposal: Option<(Ballot, Action<R>)> },
    Saved { action: Action<R>, outcome: Option<Outcome> },
}

#[derive(Clone, Debug, Deserialize)]
pub struct Action<R = Name> {
    pub id: String,
    pub actuator: R,
    pub value: f32,
    pub duration: Duration,
    pub stamp: Stamp,
}

/// How a disk knows itself to have lost data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum Loss {
    Empty,
    Corrupt,
    Old,
    /// It has been made good.
    Mended,
}

/// The numbers of the latest reseed that a copy has heard of, and of the latest that it knows to be done.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub struct Reseeds {
    pub heard: u32,
    pub done: u32,
}

/// What a file's numbers stand for.
#[derive(Deserialize)]
pub struct Names {
    registers: Vec<Name>,
    actuators: Vec<String>,
}

impl Names {
    /// The record with names in place of numbers, unless one has none.
    pub fn resolve(&self, record: Record<u32>) -> Option<Record> {
        Some(match record {
            Record::Shown(at, version, value) => Record::Shown(self.of(at)?, version, value),
            Record::Inherited(at, version, value) => {
                Record::Inherited(self.of(at)?, version, value)
            }
            Record::Pending(batch) => Record::Pending(self.batch(batch)?),
            Record::Unsaved(batch) => Record::Unsaved(self.batch(batch)?),
            Record::Action(id, entry, age) => Record::Action(id, self.entry(entry)?, age),
            Record::Saved(version) => Record::Saved(version),
            Record::Withdrawn(version) => Record::Withdrawn(version),
            Record::Bound(version) => Record::Bound(version),
        })
    }

    fn of(&self, register: u32) -> Option<Name> {
        self.registers.get(register as usize).cloned()
    }

    fn batch(&self, Batch { version, values }: Batch<u32>) -> Option<Batch> {
        let named = values.into_iter().map(|(at, value)| Some((self.of(at)?, value)));
        Some(Batch { version, values: named.collect::<Option<_>>()? })
    }

    fn entry(&self, entry: Entry<u32>) -> Option<Entry> {
        Some(match entry {
            Entry::Open { promised, proposal: None } => Entry::Open { promised, proposal: None },
            Entry::Open { promised, proposal: Some((ballot, action)) } => {
                Entry::Open { promised, proposal: Some((ballot, self.action(action)?)) }
            }
            Entry::Saved { action, outcome } => {
                Entry::Saved { action: self.action(action)?, outcome }
            }
        })
    }

    fn action(
        &self,
        Action { id, actuator, value, duration, stamp }: Action<u32>,
    ) -> Option<Action> {
        let actuator = Name::Actuator(self.actuators.get(actuator as usize)?.clone());
        Some(Action { id, actuator, value, duration, stamp })
    }
}
