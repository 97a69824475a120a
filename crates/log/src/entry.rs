//! What the log holds.

use std::sync::Arc;
use std::time::Duration;

use baton_model::{ActionId, Append, CopyId, Epoch, KeyId, Outcome, OverrideId, Stamp, bounded};
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};

use crate::message::LARGE;
use crate::{
    Adoption, Halting, InSync, Note, Reply, Report, Revise, Terms, UsedIds, Version, View,
};

/// Something that has a value: a written point, or a stream's era. A register is
/// [declared](Operation::Declare) by name and keeps its number for good, whatever the configuration says later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Register(pub u32);

/// What a client asks for.
#[derive(Clone, Debug, PartialEq)]
pub struct Request {
    /// The client's name for it. A repeat under that name gets the first one's verdict, and changes nothing.
    pub key: Option<Key>,
    /// What to record with it, if it is carried out.
    pub note: Option<Box<Note>>,
    /// It is refused if an entry after this index has written one of its registers through another copy.
    pub since: Option<u64>,
    /// The revision of the line that it was checked against. It is refused once there is a later one.
    pub revision: Option<u64>,
    /// What to do.
    pub operation: Operation,
}

/// A client's name for a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key {
    /// The name.
    pub name: String,
    /// Of what the client asked for. The operation would not do, since each copy adds its own times to an order.
    pub digest: u32,
}

impl Request {
    /// A request under a key, from a client that asked for just this operation.
    pub fn named(name: Option<String>, operation: Operation) -> Self {
        let key = name.map(|name| Key { name, digest: checksum_after(0, &operation) });
        Self { key, ..operation.into() }
    }
}

impl From<Operation> for Request {
    fn from(operation: Operation) -> Self {
        Self { key: None, note: None, since: None, revision: None, operation }
    }
}

/// A change of the [`State`](crate::State). Disks hold these by number, so a new one goes last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    /// Writes all of the values, or none if any register is not at the version that a condition names.
    Write {
        /// If a register is named twice, its last value counts.
        values: Vec<(Register, f64)>,
        /// The versions that the client has seen.
        conditions: Vec<(Register, Version)>,
    },
    /// Changes nothing. No write of these registers that had failed before can take effect after it.
    Confirm(Vec<Register>),
    /// Only on older disks. It saves what a survivor wrote, wherever nothing later has been saved.
    Merge(Merge),
    /// Gives a register to each of these names that has none.
    Declare(Vec<String>),
    /// Raises a register to this value, whose bits are a stream's era.
    Raise(Register, f64),
    /// Records an action, unless its id has been used.
    Act(ActionId, Dose),
    /// Records what a gateway has said of an action.
    Report(ActionId, Outcome),
    /// Records ids that a gateway remembers, and a reseed may have given up.
    Refill(UsedIds),
    /// Saves what control has written, wherever no client has written since.
    Reply(Reply),
    /// A [`Self::Write`] that gives orders, or makes some void.
    Order {
        /// As there.
        values: Vec<(Register, f64)>,
        /// As there.
        conditions: Vec<(Register, Version)>,
        /// What its copy has added.
        terms: Box<Terms>,
    },
    /// Gives the line a later revision.
    Revise(Box<Revise>),
    /// Adds lines to a [book](crate::Book).
    Append(Append),
    /// Raises the lease's [ceiling](crate::Status::ceiling) to this.
    RaiseCeiling(Epoch),
    /// Only on older disks. It counts as a [`Self::Reply`], since the entries after it were not judged by its keys.
    KeyedReply(Box<Reply>, Vec<(Register, KeyId)>),
    /// Only on older disks. It is a [`Self::Reply`], with the keys under which control has carried out clients' halts of these registers.
    Spend(Box<Reply>, Vec<(Register, KeyId)>),
    /// Only on older disks. It saves a survivor's next writes as a [`Self::Merge`] of each would, with their keys and records.
    Adopt(Box<Adoption>),
    /// A [`Self::Confirm`] of every register.
    ConfirmAll,
    /// Gives a new version to each of these registers that has not had that renewal, and writes nothing.
    Renew(Vec<(Register, baton_model::Renewal)>),
    /// An [`Self::Order`] that halts something, could lift a halt, or goes by other registers.
    Halting {
        /// As there.
        values: Vec<(Register, f64)>,
        /// As there.
        conditions: Vec<(Register, Version)>,
        /// As there.
        terms: Box<Terms>,
        /// Which of its values do.
        halting: Box<Halting>,
    },
    /// A [`Self::Revise`] that is refused if the table of forces has been changed since its line of this number.
    ReviseUnlessForced(Box<Revise>, u64),
    /// Keeps values as the revision of this number reads them, unless a later one is known. Each has the version that
    /// it must still have, and keeps.
    Fit(u64, Vec<(Register, Version, f64)>),
    /// Saves, lists or ends values that have reached control without the log.
    Override(Box<Report>),
    /// A [`Self::Reply`] whose values for these registers replace clients' overrides, up to these.
    ReplyOver(Box<Reply>, Vec<(Register, OverrideId)>),
}

/// One write that a survivor took without a majority.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Merge {
    /// The number of the survivor's token, and the write's place among those under it.
    pub serial: (u32, u64),
    /// Each value, with the latest version that it replaces. It goes by name, since a reseed may give up the entry
    /// that declared its register.
    pub values: Vec<(String, f64, Version)>,
}

/// What an action does.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dose {
    /// The register that has its actuator's name.
    pub actuator: Register,
    /// Where to, in percent of span.
    pub value: f32,
    /// For how long.
    #[serde(deserialize_with = "bounded::span")]
    pub duration: Duration,
    /// The gateway's stamp from which its deadline counts. A repeat has another.
    pub stamp: Stamp,
}

/// The name that a copy gives to a request, so that it may send it any number of times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RequestId {
    pub copy: CopyId,
    /// The first view that this life of the copy joined. A view admits only one life of each copy.
    pub life: View,
    pub serial: u64,
}

/// One place in the log. In a message, a large request is left out, since it has travelled ahead.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry<R = Arc<Request>> {
    pub view: View,
    /// For how many milliseconds the line has had leaders. Keys and action ids expire by it.
    #[serde(deserialize_with = "bounded::count")]
    pub time: u64,
    pub content: Content<R>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Content<R = Arc<Request>> {
    Request {
        id: RequestId,
        /// Its copy has answered every request with a lower serial than this.
        oldest_open: u64,
        request: R,
    },
    InSync(InSync),
}

impl<R> Entry<R> {
    pub fn id(&self) -> Option<RequestId> {
        if let Content::Request { id, .. } = self.content { Some(id) } else { None }
    }

    /// The same entry with its request in another form, if there is one.
    pub fn map<S>(&self, convert: impl FnOnce(RequestId, &R) -> Option<S>) -> Option<Entry<S>> {
        let content = match self.content {
            Content::Request { id, oldest_open, ref request } => {
                Content::Request { id, oldest_open, request: convert(id, request)? }
            }
            Content::InSync(in_sync) => Content::InSync(in_sync),
        };
        Some(Entry { view: self.view, time: self.time, content })
    }
}

impl Entry {
    pub fn request(&self) -> Option<&Request> {
        if let Content::Request { request, .. } = &self.content { Some(request) } else { None }
    }
}

/// How many bytes it takes in a message or on a disk.
pub(crate) fn size_of(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, Size::default()).expect("our types encode")
}

/// Continues a checksum over something.
pub(crate) fn checksum_after(earlier: u32, value: &impl Serialize) -> u32 {
    checksum_and_size(earlier, value).0
}

/// The same, and its [size](size_of), from one encoding.
pub(crate) fn checksum_and_size(earlier: u32, value: &impl Serialize) -> (u32, usize) {
    let bytes = postcard::to_extend(value, Vec::with_capacity(LARGE)).expect("our types encode");
    let mut hasher = crc32fast::Hasher::new_with_initial(earlier);
    hasher.update(&bytes);
    (hasher.finalize(), bytes.len())
}

impl Operation {
    /// Its values, if it is a client's write.
    pub fn written(&self) -> Option<&[(Register, f64)]> {
        let (Self::Write { values, .. }
        | Self::Order { values, .. }
        | Self::Halting { values, .. }) = self
        else {
            return None;
        };
        Some(values)
    }

    /// Whether it tells of overrides, so that no client waits for it.
    pub(crate) fn is_report(&self) -> bool {
        matches!(self, Self::Override(_))
    }

    /// The registers that it names by number.
    pub fn registers(&self) -> Box<dyn Iterator<Item = Register> + '_> {
        match self {
            Self::Write { values, conditions } | Self::Order { values, conditions, .. } => {
                Box::new(values.iter().map(|it| it.0).chain(conditions.iter().map(|it| it.0)))
            }
            Self::Halting { values, conditions, halting, .. } => {
                let named = halting
                    .fleeting
                    .iter()
                    .chain(&halting.lifting)
                    .chain(halting.operands())
                    .copied();
                Box::new(
                    values
                        .iter()
                        .map(|it| it.0)
                        .chain(conditions.iter().map(|it| it.0))
                        .chain(named),
                )
            }
            Self::Confirm(registers) => Box::new(registers.iter().copied()),

            Self::Reply(reply) => Box::new(reply.values.iter().map(|it| it.register)),
            Self::KeyedReply(reply, keys) | Self::Spend(reply, keys) => Box::new(
                reply.values.iter().map(|it| it.register).chain(keys.iter().map(|it| it.0)),
            ),
            Self::ReplyOver(reply, replaced) => Box::new(
                reply.values.iter().map(|it| it.register).chain(replaced.iter().map(|it| it.0)),
            ),
            Self::Revise(revise) | Self::ReviseUnlessForced(revise, _) => {
                Box::new(revise.registers())
            }
            Self::Fit(_, values) => Box::new(values.iter().map(|it| it.0)),
            Self::Renew(renewals) => Box::new(renewals.iter().map(|it| it.0)),
            Self::Raise(register, _) => Box::new([*register].into_iter()),
            Self::Act(_, dose) => Box::new([dose.actuator].into_iter()),
            Self::Adopt(it) => Box::new(it.writes.iter().flat_map(|it| &it.values).map(|it| it.0)),
            Self::Override(report) => Box::new(report.spent.iter().map(|it| it.0)),
            Self::Merge(_)
            | Self::ConfirmAll
            | Self::Declare(_)
            | Self::Report(..)
            | Self::Refill(_)
            | Self::RaiseCeiling(_)
            | Self::Append(_) => Box::new([].into_iter()),
        }
    }
}
