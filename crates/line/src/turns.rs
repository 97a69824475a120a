//! What a holder says to the two gateways of a pair, and the spans that both ends count on.
//!
//! Plain devices cannot refuse a second writer. So each command carries a *permit*, a deadline on the writer's
//! own clock, and the holder gives none in a new turn until the last one has surely ended.

use std::time::Duration;

use baton_control::Patch;
use baton_lease::{Proof, Turn};
use baton_model::{GatewayId, Line, Stamp, Timing};
use serde::{Deserialize, Serialize};

use crate::StateId;

/// What a computed command to a paired gateway carries besides its lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permit {
    /// The number of its turn.
    pub turn: u32,
    /// By this time on the gateway's clock its writes must have ended, timeouts included.
    pub until: Stamp,
    /// The holder's stamp, for the [receipt](crate::Message::Receipt) that is owed once they have.
    pub sent: Stamp,
    /// How the partner stands.
    pub spare: Spare,
    /// Whether the partner has stood down, and has no dose left to close.
    pub is_clear: bool,
    /// The holder's word that it will not switch to the partner under this command's lease.
    pub keeps_the_lease: bool,
}

/// Whether a writer could be replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Spare {
    /// Its partner could not do as well.
    Unable,
    /// It could.
    Able,
    /// The writer has asked for that, and its partner only waits for it to give way.
    Waiting,
}

/// From the holder to a paired gateway that is not to write, or not yet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// It ends every earlier turn.
    pub turn: Turn,
    /// Whether the gateway is to read its devices and send its scans.
    pub is_called: bool,
    /// The holder's stamp.
    pub sent: Stamp,
    /// The gateway's newest.
    pub answers: Stamp,
    /// How much older the first is of all that it answers. The holder was late, and none of those was lost.
    #[serde(with = "baton_model::bounded::nanos")]
    pub waited: Duration,
    /// Whether the holder waits for a [receipt](crate::Message::Receipt).
    pub wants_receipt: bool,
    /// Whether it lacks the scan for which it has called.
    pub wants_scan: bool,
    /// For how long its partner has been writing in that turn, at least.
    #[serde(deserialize_with = "baton_model::bounded::span")]
    pub partner_writes_for: Duration,
    /// The number of the newest revision under which the holder could command it.
    pub revision: u64,
    /// The holder's lease, until the gateway shows that it has checked one.
    pub proof: Option<Proof>,
    /// A newer state for it to keep.
    pub state: Option<CachePatch>,
}

/// A state that the writer has committed, as a patch to one that the spare has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CachePatch {
    /// Its name.
    pub id: StateId,
    /// What the patch applies to.
    pub base: StateId,
    /// The changes.
    pub patch: Patch,
}

/// For how long after its last command a gateway may still write to close a dose. It outlasts any takeover.
pub(crate) fn closing_time(timing: &Timing) -> Duration {
    timing.lease * 2
}

/// A gateway takes over from its partner only on a lease that quotes a younger stamp of its own than this. So
/// a lease that a voter has forgotten casts its doubt on the partner's state for less long.
pub(crate) fn oldest_quote_for_a_switch(timing: &Timing) -> Duration {
    timing.usable_lease() * 3 / 4
}

/// The position of each motor of a gateway's section.
pub(crate) fn motors_behind(line: &Line, gateway: GatewayId) -> impl Iterator<Item = usize> {
    let ids = line.behind(gateway).actuators.clone();
    let first = ids.start;
    let own = line.motors.iter().map(|motor| motor.actuator.0).filter(move |id| ids.contains(id));
    own.map(move |id| usize::from(id - first))
}
