//! What clients are told.

use std::time::Duration;

use baton_model::{Catalog, LocalTime, Outcome, PointId, Stamp};

use crate::{ACTION_RETENTION, MAX_IDS, Version};

/// The most points in one write. It is 50 kB, which a congested network can still carry to a majority in time.
pub const MAX_BATCH: usize = 5_000;

/// The longest id of an action, in bytes.
pub const MAX_ACTION_ID: usize = 128;

/// Names a write or an action until its one answer, which comes within 2 s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub(crate) u64);

/// A batch of values that take effect together.
#[derive(Clone, Debug, Default)]
pub struct Write {
    /// If a point is named twice, its last value counts.
    pub values: Vec<(PointId, f64)>,
    /// The client's name for it. A repeat under that name gets the first one's answer, and changes nothing.
    pub key: Option<baton_log::Key>,
    /// It is refused unless each of these points is at this version.
    pub conditions: Vec<(PointId, Version)>,
    /// It is answered by then, and no leader takes it later. Without one, that is within 2 s.
    pub deadline: Option<LocalTime>,
    /// When its client sent it, if that may give up without hanging up. It then replaces nothing that began later.
    pub sent: Option<LocalTime>,
    /// When its client first gave it, if it is a repeat. Its orders undo no halt that has come since, and unless it has a
    /// stop it replaces nothing that has been written since.
    pub given: Option<LocalTime>,
    /// If it is [dated](Self::sent), it takes effect after the writes of this stream that were handed in before it.
    pub stream: Option<u64>,
    /// Whether somebody waits for it before going on, so that it is never [gathered](crate::Replica::is_gathered).
    pub is_awaited: bool,
    /// What to record with it, if a majority saves it.
    pub note: Option<Box<baton_log::Note>>,
}

impl From<Vec<(PointId, f64)>> for Write {
    fn from(values: Vec<(PointId, f64)>) -> Self {
        Self { values, ..Self::default() }
    }
}

/// A write that has taken effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Written {
    /// The version of every point in it.
    pub version: Version,
    /// Whether a majority has synced it. Only a survivor says no.
    pub saved: bool,
    /// Whether an earlier write had its key, so that this one has changed nothing.
    pub is_repeat: bool,
}

/// What a new action needs from its gateway.
#[derive(Clone, Copy, Debug)]
pub struct Heard {
    /// The gateway's newest stamp.
    pub stamp: Stamp,
    /// Whether that life would know the id if it had been used, or the client says that it has not.
    pub is_vouched_for: bool,
}

/// An action that is saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Acted {
    /// What its gateway has said of it. Until then it is pending.
    pub outcome: Option<Outcome>,
    /// Whether an earlier request gave its id, so that this one has started nothing.
    pub is_repeat: bool,
}

/// One point, as this copy shows it. Only `value` has a version, and only it never goes backward.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reading {
    /// Its value, unless this copy can vouch for none or its sensor is faulty.
    pub value: Option<f64>,
    /// That value's version.
    pub version: Option<Version>,
    /// How far the [latest](Self::latest) can be trusted.
    pub quality: Quality,
    /// How long ago this copy last knew it to be current. A steady value stays young.
    pub age: Option<Duration>,
    /// Something newer that a survivor has, and cannot tell to be saved. Its write is shown whole.
    pub unsaved: Option<f64>,
    /// What control uses instead of all the others. It is known only from a gateway's state, which lacks the rest of its write.
    pub in_use: Option<f64>,
    /// In place of `value`, something that may be older than what this copy showed before a restart.
    pub last_known: Option<f64>,
    /// What control reads in a forced sensor's place. A replica leaves this to whoever shows it.
    pub forced: Option<f64>,
}

impl Reading {
    /// That of a point of which nothing is known.
    pub const NONE: Self = Self {
        value: None,
        version: None,
        quality: Quality::Bad,
        age: None,
        unsaved: None,
        in_use: None,
        last_known: None,
        forced: None,
    };

    /// As control takes a written point, which may have been saved under a wider span.
    pub(crate) fn as_used(self, catalog: &Catalog, point: PointId) -> Self {
        let [value, unsaved, in_use, last_known] =
            [self.value, self.unsaved, self.in_use, self.last_known]
                .map(|value| value.map(|value| catalog.as_used(point, value)));
        Self { value, unsaved, in_use, last_known, ..self }
    }

    /// The newest that this copy has. For a written point, it is what control uses here.
    pub fn latest(&self) -> Option<f64> {
        self.in_use.or(self.unsaved).or(self.value).or(self.last_known)
    }
}

/// How far a reading can be trusted, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Quality {
    /// It is current.
    Good,
    /// The copy is a survivor, and may lack a saved write.
    Unconfirmed,
    /// A force or a bypass stands on it, or on its block.
    Forced,
    /// The copy is cut off from its majority, or from the point's source.
    Stale,
    /// It is an override or a survivor's, and the log has not saved it.
    Unsaved,
    /// There is no value.
    Bad,
}

/// Why a request failed. Only after [`Error::NoMajority`] can it still take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// This copy may lack saved writes.
    #[error("this copy is catching up; ask another, or try again shortly")]
    CatchingUp,
    /// Too much is in flight.
    #[error("too many requests are in flight; nothing was changed, try again shortly")]
    Busy,
    /// The action is new, and there is no room for its id.
    #[error(
        "the line remembers {MAX_IDS} actions, which is its limit, and forgets each after {} minutes; \
         the action was not started",
        ACTION_RETENTION.as_secs() / 60
    )]
    LedgerFull,
    /// The action is new to a survivor, which alone cannot keep its id from running twice.
    #[error(
        "a survivor takes no new actions, since only a majority can record their ids; the action \
         was not started by this request. Bring a majority back, and ask again"
    )]
    ActionAtSurvivor,
    /// The action is new to a copy that hears no majority.
    #[error(
        "this copy hears no majority to record the id; the action was not started by this request"
    )]
    ActionWhileCutOff,
    /// The network has a long queue, which must drain first.
    #[error("the network is swamped; nothing was changed, try again shortly")]
    Swamped,
    /// Too few copies synced it in time.
    #[error("no majority saved this in time; it may or may not take effect")]
    NoMajority,
    /// The batch has an order for this point, and was given before the halt that it would undo.
    #[error(
        "the block has been stopped, tripped or reset since this order was given, or just before; nothing was \
         changed. Look at it, and give the order again if you still want it"
    )]
    Halted(PointId),
    /// The write has failed, and the holder has carried out its halts all the same.
    #[error(
        "every stop in this write has been carried out, but is not saved yet; anything else in it may or may not \
         take effect"
    )]
    HaltedUnsaved,
    /// Control has carried out this write's stop of this point, under the same key, and a later write has lifted it.
    #[error(
        "this stop was carried out when it was first sent, and the point has been written since; nothing was \
         changed. Use a new key if you want the write now"
    )]
    Spent(PointId),
    /// A survivor took the first write under this key, and its value for this point has given way to a saved one.
    #[error(
        "a survivor took this write when it was first sent, and it has given way here to a value that a majority \
         had saved; the repeat changed nothing. Read its points, and use a new key if you want the write now"
    )]
    Beaten(PointId),
    /// It was sent to no leader before its deadline.
    #[error("no leader could take this in time; nothing was changed")]
    TooLate,
    /// The request or its key is too long.
    #[error("the request or its key is too long; nothing was changed")]
    TooLarge,
    /// A point is not at the version that a condition names.
    #[error("the point has been written since the version given; nothing was changed")]
    Condition(PointId),
    /// A survivor cannot know what a majority has saved.
    #[error("a survivor cannot judge conditions; nothing was changed")]
    ConditionAtSurvivor,
    /// It was held up, and might replace a newer value.
    #[error("the point may have been written again since this write was sent; nothing was changed")]
    Overtaken,
    /// It was checked against an earlier revision than the line's.
    #[error("the line has just been given another revision; nothing was changed, try again")]
    Revised,
    /// The key belongs to a different write.
    #[error("this key already names a different write; nothing was changed, use a new key")]
    KeyReused,
    /// The action is new, and cannot be given a deadline without its gateway's stamp.
    #[error("the actuator's gateway is not heard; the action was not started")]
    GatewayUnheard,
    /// The action looks new, but both the copies and its gateway may have lost an earlier one of its id.
    #[error(
        "the line has been reseeded and the gateway's log may be incomplete, so nobody knows whether \
         this id has been used; nothing has run now. Check the process, and mark the request as \
         fresh if it is to run"
    )]
    Untraceable,
    /// The batch holds only orders, and none could be given a deadline that has not passed.
    #[error(
        "the block's gateway is not heard; nothing was changed, give the order when it is back"
    )]
    OrderTooLate,
    /// Only written points take writes.
    #[error("the point is measured or computed, and cannot be written")]
    NotWritable(PointId),
    /// The value is outside the point's span, or not a number.
    #[error("the value is outside the point's range")]
    OutOfRange(PointId),
    /// The batch is empty or too large.
    #[error("a write takes from 1 to {MAX_BATCH} points")]
    BatchSize,
    /// The action's id, actuator, value or duration is not allowed.
    #[error(
        "an action needs an id of 1 to {MAX_ACTION_ID} bytes, an actuator that takes actions, \
         a value from 0 to 100 and a duration above zero and of at most an hour"
    )]
    BadAction,
    /// The id belongs to a different action.
    #[error("this id already names a different action; use a new id")]
    Conflict,
}

impl From<baton_log::Error> for Error {
    fn from(error: baton_log::Error) -> Self {
        match error {
            baton_log::Error::CatchingUp => Self::CatchingUp,
            baton_log::Error::Busy => Self::Busy,
            baton_log::Error::TooLarge => Self::TooLarge,
            baton_log::Error::TooLate => Self::TooLate,
            baton_log::Error::NoMajority => Self::NoMajority,
        }
    }
}
