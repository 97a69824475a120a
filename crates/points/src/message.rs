//! What travels on the point plane.

use std::time::Duration;

use baton_model::{ActionId, BootId, Epoch, GatewayId, Stamp};
use baton_wire::Packet;
use serde::{Deserialize, Serialize};

use crate::ledger::Entry;
use crate::record::{Label, Record, Reseeds};
use crate::registers::{Batch, Footprint, Register};
use crate::stream::{Delivery, Mark, Receipt};
use crate::{Landmarks, Standing, Version};

/// Everything that one node has to say to another at one moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message {
    /// The sender's life.
    pub(crate) from: BootId,
    /// How often that life has met a new life of another copy, or gone back on a denial. Either ends a round.
    pub(crate) restarts_seen: u64,
    /// The recipient's life, as the sender last heard. Any other life takes the message only as
    /// a greeting, so whatever it acts on was said after it started.
    pub(crate) to: Option<BootId>,
    pub(crate) parts: Vec<Part>,
    #[serde(skip)]
    pub(crate) is_quiet: bool,
}

impl Message {
    /// Whether it may lie unread until its recipient next wakes, or is read from. Waking a thread
    /// costs far more than handling a message.
    pub fn is_quiet(&self) -> bool {
        self.is_quiet
    }

    /// What its sender knows of reseeds.
    pub(crate) fn reseeds(&self) -> Reseeds {
        match self.parts.first() {
            Some(&Part::Reseeds(reseeds)) => reseeds,
            _ => Reseeds::default(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Part {
    /// Between copies, on every tick.
    Heartbeat(Heartbeat),

    /// What is your counter? Then raise it to this one. `query` is the asker's clock, so the answer
    /// times a round trip. `times` are for the gateways of any orders among its writes.
    Query { query: u64, reserve: u64, times: Vec<GatewayTime> },
    /// What it was before, from a copy that has caught up.
    Counter { query: u64, counter: u64, times: Vec<GatewayTime> },
    /// Sync this batch. A copy that is catching up acknowledges only write-backs.
    Propose { round: u64, batch: Batch, write_back: bool },
    /// The same for a large batch, which the recipient probably has.
    Offer { round: u64, version: Version, write_back: bool },
    /// I lack the batch that you offered.
    Want(Version),
    /// That batch, or a later value for each of its points, is on my disk.
    Synced { round: u64, version: Version },
    /// That batch is saved: show it.
    Saved(Version),

    /// A saved batch, for a copy that has not acknowledged it.
    Learn(Batch),

    /// These writes have failed, and their writers count no acknowledgement that you gave for them.
    Withdraw(Vec<Version>),
    /// I have heard that.
    Withdrawn(Vec<Version>),

    /// Asks for a snapshot.
    Pull(Pull),
    /// The answer.
    Snapshot(Box<Snapshot>),

    /// A piece of a part that is too large for a datagram, or the receipt for one.
    Packet(Packet),

    /// Join this entry into your ledger, sync it, and tell me the result.
    Consider { round: u64, id: ActionId, entry: Box<Entry> },
    /// The result, from a copy that has caught up.
    Considered { round: u64, id: ActionId, entry: Box<Entry> },
    /// An action is saved, or has ended.
    Decided { id: ActionId, entry: Box<Entry> },

    /// Pays for more of a stream, from its origin or from a peer that relays it.
    Receipt { stream: usize, receipt: Receipt },
    /// Some of a stream's newest values.
    Page { stream: usize, delivery: Delivery },
    /// How far a stream has come, from an origin that has no leave to send pages.
    Newest { stream: usize, mark: Mark },

    /// From a copy to a gateway: log positions, and the gateway's highest known incarnation.
    Report {
        remembered: Vec<u64>,
        era: u64,
        wants_answer: bool,
        is_caught_up: bool,
        landmarks: Landmarks,
    },
    /// From a gateway: log positions, and whether it would know if this copy's disk were old.
    Remembered { positions: Vec<u64>, vouches: bool, landmarks: Landmarks },

    /// The first part of every message of a copy that has heard of a reseed. Most lines never pay for it.
    Reseeds(Reseeds),

    /// From a gateway, with every scan: I have not heard you for a while.
    Unheard,

    /// For writes that were held up on their way: raise your counter, and say how far your own have come.
    Enquiry(Box<Enquiry>),
    /// The answer, from a copy that has caught up.
    Ended(Ended),

    /// From a copy whose disk names no plant: what do you hold of this page of the written points?
    AskHoldings(u32),
    /// The answer. Neither is a greeting.
    Holdings(Box<Holdings>),

    /// That batch has come, and is on its way to my disk. This vouches for nothing: it only makes room for the next.
    /// The sender holds so much weight of `others`' writes.
    Arrived { version: Version, others: usize },

    /// Have you acknowledged these writes? Each is named with one of its points. `asked` is the asker's uptime.
    Question { asked: Duration, writes: Vec<(Version, Register)> },
    /// Not these, from a copy that is Serving.
    Denied { asked: Duration, versions: Vec<Version> },

    /// From a new holder whose snapshots are slow to come, or a holder at which an order waits.
    WantPreview(PreviewWanted),
    /// The answer, from a copy that has caught up.
    Preview(Box<Preview>),

    /// In place of a snapshot or a preview that has many values in its batches.
    Outline(Box<Outline>),
    /// Asks for some of the slices that an outline names.
    WantSlices(SlicesWanted),
    /// The answer, less any that the source no longer has.
    Slices { request: u64, slices: Vec<Batch> },

    /// Ahead of a proposal that bears on orders.
    Times(Vec<GatewayTime>),
}

/// What a copy knows of a gateway's clock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct GatewayTime {
    pub gateway: GatewayId,
    /// The newest stamp, and for how long the sender has known it.
    pub newest: Option<AgedStamp>,
    /// The dates of recent stops and lock-outs, and how long ago each was given. A query has the
    /// asker's, and its answer has the other copies'.
    pub halts: Vec<AgedStamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct AgedStamp {
    pub stamp: Stamp,
    pub age_ms: u32,
}

/// An answer that may bring many batches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Bulky {
    Snapshot(Box<Snapshot>),
    Preview(Box<Preview>),
}

impl Bulky {
    /// All its batches, in an order that both ends know.
    pub fn batches(&mut self) -> impl Iterator<Item = &mut Batch> {
        let (first, records, last) = match self {
            Self::Snapshot(it) => (&mut it.shown, &mut it.records[..], &mut it.set_aside),
            Self::Preview(it) => (&mut it.saved, &mut [][..], &mut it.pending),
        };
        let pending = records.iter_mut().filter_map(|record| match record {
            Record::Pending(batch) => Some(batch),
            _ => None,
        });
        first.iter_mut().chain(pending).chain(last)
    }
}

impl From<Bulky> for Part {
    fn from(bulky: Bulky) -> Self {
        match bulky {
            Bulky::Snapshot(snapshot) => Self::Snapshot(snapshot),
            Bulky::Preview(preview) => Self::Preview(preview),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Outline {
    /// Some of its batches have been emptied.
    pub bulky: Bulky,
    /// The slices of those in order, each with its batch's place among [them all](Bulky::batches).
    pub names: Vec<(usize, SliceName)>,
}

/// Stands for some values of one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SliceName {
    /// How many they are.
    pub values: u16,
    pub digest: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SlicesWanted {
    /// Rises with each new request of the asker's.
    pub request: u64,
    pub names: Vec<SliceName>,
}

/// What a holder wants a preview for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Occasion {
    /// It has won this epoch.
    Refresh(Epoch),
    /// An order waits. The number rises with each look.
    Look(u64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PreviewWanted {
    pub occasion: Occasion,
    /// A digest of the points that its control uses.
    pub used: u64,
    /// It has every saved value up to this count of changes.
    pub since: u64,
    /// Large batches that it holds or shows.
    pub has: Vec<Version>,
}

/// As much of a [`Snapshot`] as control needs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Preview {
    pub occasion: Occasion,
    /// The saved values that control uses, gathered by version.
    pub saved: Vec<Batch>,
    /// The count of changes that those reach.
    pub changes: u64,
    /// The pending batches that have any such value, whole...
    pub pending: Vec<Batch>,
    /// ...but for large ones that the asker has, or that are left to their writers.
    pub named: Vec<Version>,
    pub revocable: Vec<Revocable>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Holdings {
    pub page: u32,
    /// The highest of each point, saved or pending.
    pub versions: Vec<Version>,
    /// Of all that is saved.
    pub digest: u64,
    pub reseeds: Reseeds,
    pub has_lost_data: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Enquiry {
    /// The highest of those writes' versions.
    pub version: Version,
    /// The points of them all.
    pub points: Footprint,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ended {
    /// The sender has answered each of its clients' writes of those points that has a lower version.
    pub below: Version,
    /// For each copy, how long ago it last queried the sender.
    pub queried_ago: Vec<Duration>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub standing: Standing,
    /// What the sender tells its clients.
    pub public_standing: Standing,
    /// Whether the sender has heard the recipient lately.
    pub hears_you: bool,
    /// The sender's clock, in milliseconds since its start.
    pub sent_ms: u64,
    /// The last such reading that it has had from the recipient, if that came lately.
    pub echo: Option<Echo>,
    pub counter: u64,
    pub cursor: Cursor,
    pub digest: u64,
    /// For how long a batch that it holds may have been saved without its knowing, once it has caught up.
    pub doubt: Option<Duration>,
    pub remembered: Vec<u64>,
}

/// Lets a heartbeat's sender time the round trip.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Echo {
    pub sent_ms: u64,
    /// How long the other copy kept it before sending it back.
    pub held_ms: u64,
}

impl Echo {
    /// The time that the two heartbeats spent on their way, for a life that has run for `uptime`.
    pub fn round_trip(self, uptime: Duration) -> Duration {
        uptime.saturating_sub(Duration::from_millis(self.sent_ms.saturating_add(self.held_ms)))
    }
}

/// How many changes one life of a copy has made to what it knows to be saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Cursor {
    pub values: u64,
    pub actions: u64,
}

/// How much a snapshot holds. Each scope includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Scope {
    /// What is known to be saved: enough to converge.
    Saved,
    /// And pending batches: enough to drive.
    Pending,
    /// And the ledger's open entries, after this count of changes: enough to vote.
    All { open_since: u64 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Pull {
    /// Rises with each new snapshot that the asker wants.
    pub number: u64,
    pub scope: Scope,
    /// The asker has everything saved up to here, or all of it if the digests are equal.
    pub since: Cursor,
    pub digest: u64,
    /// Large batches that the asker holds or shows.
    pub has: Vec<Version>,
    /// Large batches that it has set aside.
    pub has_set_aside: Vec<Version>,
    /// Whether it has already fetched what the recipient set aside from its own disk.
    pub has_first_hand: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub source: Source,
    /// The saved values, gathered by version. These may be only what is left of each batch.
    pub shown: Vec<Batch>,
    /// Those of the asker's large batches that are saved.
    pub saved: Vec<Version>,
    /// Those that the asker has set aside, and that are pending at the source.
    pub pending: Vec<Version>,
    /// Pending batches and the ledger. For a starting asker, also which writes are withdrawn or bound.
    pub records: Vec<Record>,
    /// Those of the pending batches that the source would let go, if their writers withdrew them.
    pub revocable: Vec<Revocable>,
    /// What a starting source has set aside, if the asker is starting too.
    pub set_aside: Vec<Batch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Revocable {
    pub version: Version,
    /// Whether it is so old that its writer has answered, one way or the other.
    pub is_overdue: bool,
}

/// A copy, at the moment of a snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Source {
    /// The number of the pull that it answers.
    pub pull: u64,
    pub cursor: Cursor,
    pub standing: Standing,
    /// As in a [`Heartbeat`].
    pub doubt: Option<Duration>,
    pub label: Label,
    pub counter: u64,
    /// The latest reseed that its disk has heard of.
    pub synced_reseed: u32,
    /// Whether it is a survivor whose token allows reseeding.
    pub is_seed: bool,
}
