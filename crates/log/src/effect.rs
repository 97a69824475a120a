//! What a replica asks of the process around it, and what it tells clients.

use baton_model::{CopyId, LocalTime};

use crate::{Change, Message, Save, Subject, Verdict, View};

/// Something to do, in the order given.
#[derive(Clone, Debug)]
pub enum Effect {
    /// Send a message that fits one datagram.
    Send(CopyId, Message),
    /// Send a larger one by a transport that repeats its lost pieces, unless that already has one on this subject
    /// in hand for this peer. It may still be lost.
    Carry(CopyId, Subject, Message),
    /// Pass this to [`Store::save`](crate::Store::save), and its result to
    /// [`Replica::handle_saved`](crate::Replica::handle_saved). No other comes until then.
    Save(Save),
    /// An entry is committed. These come in the log's order, and wait for no disk of ours.
    Applied(Change),
    /// A snapshot has replaced the [state](crate::Replica::state), so any register may have changed.
    Replaced,
    /// A request's one answer.
    Answer(Ticket, Result<Verdict, Error>),
    /// The state has every write that was saved before that time, at which a [survey](crate::Replica::survey) began.
    Level(LocalTime),
    /// Log or count this.
    Event(Event),
}

/// Something that an operator may want to know.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// This copy leads a view, which a quorum has joined.
    Opened(View),
    /// It has ended that view, and dropped what it had not committed.
    Ended(View),
    /// It has every write that was saved before it started, and so takes requests.
    Serving,
    /// Entries that it took for committed are not in the line's log, and it has given them up. Either the line
    /// was reseeded, or more disks were lost than it can bear. The next save replaces the file, so keep a copy of that now.
    Forked,
    /// It had writes of a survivor from before a reseed that it has missed, and has given them up.
    GaveUpUnsaved,
    /// The disk has begun to refuse saves, so this copy acknowledges nothing.
    DiskFailing(String),
    /// The disk takes saves again.
    DiskRecovered,
}

/// Names a request until its one answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub(crate) u64);

/// Why a request has no verdict. Only after [`Error::NoMajority`] can it still take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// This copy may lack saved writes.
    #[error("this copy is catching up; ask another, or try again shortly")]
    CatchingUp,
    /// Too much is in flight.
    #[error("too many requests are in flight; nothing was changed, try again shortly")]
    Busy,
    /// The request, or its key, is too long.
    #[error("the request or its key is too long; nothing was changed")]
    TooLarge,
    /// Its deadline passed before it was sent to any leader.
    #[error("the deadline passed before this could be saved; nothing was changed")]
    TooLate,
    /// It was sent to a leader, and was not saved by its deadline.
    #[error("no majority saved this in time; it may or may not take effect")]
    NoMajority,
}
