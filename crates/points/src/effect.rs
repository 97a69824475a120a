//! What a replica asks of the process around it.

use std::sync::Arc;

use baton_model::{AlarmChange, BookLine, NodeId, PointId, Signed};

use crate::{
    Acted, Error, Key, Ledger, Loss, Message, Note, Notice, Save, Ticket, Version, View, Written,
};

/// Something to do, in the order given.
#[derive(Clone, Debug)]
pub enum Effect {
    /// Send a message. It may be lost, delayed, repeated or reordered.
    Send {
        /// Its recipient.
        to: NodeId,
        /// What to send.
        message: Message,
    },
    /// Pass this to [`Store::save`](crate::Store::save), and its result to
    /// [`Replica::handle_saved`](crate::Replica::handle_saved). No other comes until then.
    Save {
        /// What to write.
        save: Save,
        /// To be sent if and when that has succeeded, by whoever has synced it.
        then_send: Option<(NodeId, Message)>,
    },
    /// Pass this to the side of the copy that drives.
    Notice(Notice),
    /// The log has a later revision than ours. Check and prepare it, and then call
    /// [`Replica::handle_revision`](crate::Replica::handle_revision) if it is to be run, and
    /// [`Replica::handle_checked`](crate::Replica::handle_checked) in any case.
    Revision {
        /// Its number in the log.
        number: u64,
        /// The revision.
        signed: Arc<Signed>,
    },
    /// Answer a write.
    Written(Ticket, Result<Written, Error>),
    /// Answer an action.
    Acted(Ticket, Result<Acted, Error>),
    /// Log or count this.
    Event(Event),
    /// Keep this. The log has room only for the latest records.
    Recorded(Recorded),
    /// Record what our driver has seen of alarms and trips. The log has no part in that.
    Alarms(Vec<AlarmChange>),
    /// Record this write, which reaches control without the log.
    Unsaved(Unsaved),
}

/// A client's values that have no entry to carry their record.
#[derive(Clone, Debug, PartialEq)]
pub struct Unsaved {
    /// That of their write.
    pub note: Box<Note>,
    /// The write's key. A repeat under it gets no second record.
    pub key: Option<Key>,
    /// Each point, with its value before and after.
    pub values: Vec<(PointId, f64, f64)>,
    /// That of a survivor's write which control has taken. With none, they were only asked for, and may yet act.
    pub version: Option<Version>,
}

/// What a committed entry has added to the line's records.
#[derive(Clone, Debug, PartialEq)]
pub enum Recorded {
    /// A line of a ledger that is [kept](Ledger::KEPT).
    Line(Ledger, BookLine),
    /// The log's state has come from a disk or a snapshot, so any record in it may be new.
    Unknown,
}

/// Something that an operator may want to know.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The disk has lost data, and counts for nothing until this copy is Serving.
    DiskLost(Loss),
    /// The disk has begun to refuse writes, so this copy acknowledges none.
    DiskFailing(String),
    /// The disk takes writes again.
    DiskRecovered,
    /// This copy has become Serving, and so may vote and drive.
    CaughtUp(Basis),
    /// The line was reseeded without this copy, which has set its log aside and is catching up.
    MissedReseed,
    /// It has the sensors too, and so answers clients.
    Opened,
    /// This copy leads the log in this view, which a majority has joined.
    Leading(View),
    /// It has ended that view, and dropped what it had not committed.
    Resigned(View),
    /// A majority is back, and has saved this many of a survivor's values.
    WritingAgain(usize),
    /// A survivor's value has given way to one that a majority had saved.
    Conflict {
        /// The point.
        point: PointId,
        /// The survivor's value.
        unsaved: f64,
        /// The majority's value.
        saved: f64,
    },
    /// A write that control asked for was not attempted.
    SaveRefused(Error),
    /// A message made no sense for this line's configuration, and was dropped.
    Misfit(NodeId),
}

/// The grounds on which a copy stops catching up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Basis {
    /// It joined enough Serving copies to meet every majority.
    Witnesses,
    /// It joined an election that was sure of every saved write.
    ColdStart,
    /// A token let it start from the survivor. Saved writes may be gone.
    Reseed,
}
