//! What a replica keeps on disk. Catch-up moves the same records between copies.

use std::time::Duration;

use baton_model::{ActionId, Epoch, NodeId};
use serde::{Deserialize, Serialize};

use crate::ledger::Entry;
use crate::registers::{Batch, Register};
use crate::{Message, Version};

/// One fact. Facts only add to one another, so repeating one does no harm.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Record {
    /// A value that is saved.
    Shown(Register, Version, f64),
    /// A batch that may be saved.
    Pending(Batch),
    /// The pending batch of this version is saved.
    Saved(Version),
    /// A survivor took this batch.
    Unsaved(Batch),
    /// What is known of an action's id, and for how long it has been.
    Action(ActionId, Box<Entry>, Duration),
    /// The write of this version has failed, and some copy may not know that yet.
    Withdrawn(Version),
    /// A write-back may have counted on the pending batch of this version, so no withdrawal can undo it.
    Bound(Version),
    /// A survivor's control had this value from elsewhere. It never leaves our disk.
    Inherited(Register, Version, f64),
}

impl Record {
    pub fn batch(&self) -> Option<&Batch> {
        if let Self::Pending(batch) | Self::Unsaved(batch) = self { Some(batch) } else { None }
    }

    pub fn batch_mut(&mut self) -> Option<&mut Batch> {
        if let Self::Pending(batch) | Self::Unsaved(batch) = self { Some(batch) } else { None }
    }

    /// Roughly its size, in values.
    pub fn weight(&self) -> usize {
        match self {
            Self::Shown(..) | Self::Saved(_) | Self::Withdrawn(_) | Self::Bound(_) => 2,
            Self::Inherited(..) => 2,
            Self::Pending(batch) | Self::Unsaved(batch) => batch.weight(),
            Self::Action(..) => 8,
        }
    }
}

/// How a disk came to lose data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    /// It held nothing, not even the mark that `init` leaves.
    Empty,
    /// Something that had been synced failed its checksum, or was cut off.
    Corrupt,
    /// Another node remembers a later log position, or its file was put back from a backup.
    Old,
    /// It has been made good, and is sound. Only earlier releases wrote this.
    Mended,
}

/// What a disk says about itself. Every save carries it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Label {
    /// The lost-data mark.
    pub mark: Option<Loss>,
    /// It takes a whole step with every save of a copy that has caught up, and a fraction of one with
    /// every save of a survivor that has not.
    pub position: u64,
    /// The highest position that each copy is known to have synced.
    pub remembered: Vec<u64>,
    /// No counter above this has been reserved here, and the next life begins from it.
    pub counter_ceiling: u64,
    pub reseeds: Reseeds,
}

/// What a copy knows of reseeds, each named by its token's generation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reseeds {
    /// The latest that it has heard of.
    pub heard: u32,
    /// The latest that it knows to be done.
    pub done: u32,
}

impl Reseeds {
    /// Whether the `others` have done one without this copy, whose values are then given up.
    pub fn has_missed(self, others: Self) -> bool {
        self.heard < others.done
    }

    pub fn is_possible(self) -> bool {
        self.done <= self.heard && self.heard <= Epoch::LAST_GENERATION
    }
}

/// No counter this high is ever believed.
const END_OF_COUNTERS: u64 = 1 << 62;

/// One whole step of a log position.
pub(crate) const STEP: u64 = 1 << 21;

impl Label {
    /// Moves the position on to the next whole step.
    pub fn step(&mut self) {
        self.position = (self.position / STEP + 1) * STEP;
    }

    /// Moves it on, but never as far as that. So the gateways can tell when a survivor's disk is
    /// rolled back, and it cannot outrun what a peer that is out of reach remembers.
    pub fn creep(&mut self) {
        self.position = (self.position + 1).min(self.position | (STEP - 1));
    }

    /// Whether a log can have come so far, and so has room to go on.
    pub fn is_possible(&self) -> bool {
        self.remembered.iter().chain([&self.position]).all(|&position| position < 1 << 63)
            && self.counter_ceiling < END_OF_COUNTERS
            && self.reseeds.is_possible()
    }

    /// The loss that has yet to be made good, if any.
    pub fn loss(&self) -> Option<Loss> {
        self.mark.filter(|&mark| mark != Loss::Mended)
    }
}

/// One write to the disk, to be kept whole or not at all.
#[derive(Clone, Debug)]
pub struct Save {
    /// Whether the records are the whole state, and replace the log.
    pub(crate) is_image: bool,
    pub(crate) label: Label,
    pub(crate) records: Vec<Record>,
    /// To be sent if and when the save has succeeded. Whoever synced it is awake, and the replica
    /// need not be.
    pub then_send: Vec<(NodeId, Message)>,
}

impl Save {
    /// Whether it holds nothing but the label, as one that only tries the disk does.
    pub fn is_label_only(&self) -> bool {
        !self.is_image && self.records.is_empty()
    }
}

/// What a disk held when it was opened.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    pub(crate) label: Label,
    pub(crate) records: Vec<Record>,
    /// Whether it named no plant, though its line has an identity by now.
    pub(crate) is_adopted: bool,
}

impl Recovered {
    /// How far its log had come. A node that remembers more knows the disk to be old.
    pub fn position(&self) -> u64 {
        self.label.position
    }

    /// Whether it is as `init` left it. The first save of a copy's first life changes that.
    pub fn is_untouched(&self) -> bool {
        self.label == Label::default()
    }

    /// Whether the disk knows that it has lost data.
    pub fn loss(&self) -> Option<Loss> {
        self.label.loss()
    }
}
