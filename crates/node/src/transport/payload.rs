//! What travels on the point plane's sockets. A message there is a list of payloads.

use std::time::Duration;

use baton_lease::Rejection;
use baton_model::{DeviceFault, Digests, Gateways, Line, RevisionId};
use baton_wire::{Dropped, Editions};
use serde::{Deserialize, Serialize};
use strum::EnumCount;

#[derive(Clone, Serialize, Deserialize)]
pub enum Payload {
    Points(baton_points::Message),
    Telemetry(Box<Telemetry>),
    /// From a copy to the others: what it runs, whether it is drained, its host's time since 1970, in ms, and the first
    /// token under which this life of it has driven.
    Presence(Running, bool, u64, Option<baton_model::Epoch>),
    /// Between copies: of the list of API tokens.
    Tokens(baton_line::Parcel),
    /// From a copy to a gateway: where do its actuators stand?
    AskOutputs(super::outputs::Question),
    Outputs(super::outputs::Answer),
    /// From a gateway that writes.
    Leftovers(baton_api::Leftovers),
    /// From a copy to the others.
    Ailments(Vec<baton_api::Ailment>),
    /// Between copies: of the records that one lacks.
    Records(super::records::RecordParcel),
    /// From a paired gateway: what is the last word of its section?
    AskLeftovers(u64),
    /// The answer, with the question's number. It is of revision 0 if the copy has none.
    LastLeftovers(u64, baton_api::Leftovers),
}

/// The number of the revision that a node runs, and a [digest](baton_model::Digests) of what that says.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Running {
    pub revision: u64,
    digest: u64,
}

impl Running {
    /// That of a copy, and that of a gateway.
    pub fn of(line: &Line) -> [Self; 2] {
        Self::with(line.digests(), line.revision)
    }

    pub fn with(
        Digests { of_copy, of_gateway }: Digests,
        RevisionId { number, digest }: RevisionId,
    ) -> [Self; 2] {
        [of_copy, of_gateway].map(|it| Self { revision: number, digest: it ^ u64::from(digest) })
    }
}

/// What a gateway says of itself. It serves no HTTP, so the copies publish this for it.
///
/// Every count is since the gateway's process started, so a lost payload loses nothing.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Telemetry {
    pub keys: Editions,
    pub file_digest: Running,
    /// From one accepted command to the next.
    pub gaps: Buckets,
    /// From a scan to the acceptance of its command.
    pub lateness: Buckets,
    pub rejections: [u64; Rejection::COUNT],
    pub safe_states: u64,
    /// How often control has begun again here without its memory.
    pub approximate_starts: u64,
    pub dropped: [u64; Dropped::COUNT],
    /// Its own file decides these two, and a copy's may say otherwise.
    pub is_simulated: bool,
    pub faulty_devices: Vec<(String, DeviceFault)>,
    /// Whether the disk of its data directory or of its log hangs, or takes no writes.
    pub is_disk_failing: bool,
    /// The other gateways whose lease ports do not answer it.
    pub blocked: Gateways,
    /// Where it finds a network silent, on either plane.
    pub silences: super::Silences,
}

/// A histogram.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Buckets {
    /// The last is for whatever is above every bound.
    pub counts: [u64; Buckets::BOUNDS_MS.len() + 1],
    pub sum: Duration,
}

impl Buckets {
    pub const BOUNDS_MS: [u64; 11] = [1, 2, 5, 10, 25, 50, 110, 150, 500, 1000, 2000];

    pub fn observe(&mut self, span: Duration) {
        self.counts[Self::BOUNDS_MS.partition_point(|&ms| Duration::from_millis(ms) < span)] += 1;
        self.sum += span;
    }
}
