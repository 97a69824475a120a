//! All that passes between the two planes of one copy, in order, through two one-way queues.

use std::time::Duration;

use baton_model::{
    Action, ActionId, Copies, Epoch, GatewayId, Outcome, PointId, Reply, Setting, Update,
};
use serde::{Deserialize, Serialize};

use crate::Refill;

/// How far a copy's points can be trusted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// It may lack saved writes, so it does not answer, drive or acknowledge.
    #[default]
    CatchingUp,
    /// It has merged a bare majority of disks, none of them known to be old.
    Provisional,
    /// It holds every saved write.
    Serving,
}

/// From the point plane to the side of the copy that drives.
#[derive(Clone, Debug, PartialEq)]
pub enum Notice {
    /// The copy's standing has changed. The settings that it rests on were sent first.
    Standing(Standing),
    /// The disk is known to be old, so nothing else on it is to be relied on. This comes before
    /// any standing that was reached without the disk.
    OldDisk,
    /// Catching up is held up by copies that have fallen silent, though a majority of disks look sound,
    /// or by slow disks. The copy may lend its vote meanwhile.
    HeldUp,
    /// The point plane is running and level with a majority, so settings are current. It says so at every tick.
    InTouch,
    /// Newer values of written points, to take effect together.
    Settings(Vec<Update>),
    /// All that a survivor's control has run on, and that this copy may otherwise lack. It counts only under a token.
    Inherited(Vec<(PointId, Setting)>),
    /// Every write saved before the [`Request::Refresh`] of this epoch has been sent as settings, as far as control uses it.
    Refreshed(Epoch),
    /// The same, for the writes that these copies helped to save. They are not yet a majority.
    Sources(Epoch, Copies),
    /// The same as a refresh, for the [`Request::Look`] of this number.
    Looked(u64),
    /// An action is saved and has not ended yet: pursue it.
    Action(Action),
    /// An action's outcome is known: pursue it no more.
    Settled(ActionId),
    /// Send this to that gateway.
    Refill(GatewayId, Refill),
}

/// From the side of the copy that drives to the point plane.
#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    /// Control uses these written points, and no others. It says so once, as it starts.
    Uses(Vec<PointId>),
    /// We have won this epoch: merge a majority's saved writes, without waiting for any disk.
    /// Under a token's epoch there is no majority, and what this copy has must do.
    Refresh(Epoch),
    /// Control waits for that refresh, and part of it may do. So send [`Notice::Sources`] as it goes on.
    ListSources(Epoch),
    /// An order waits: bring every setting that has been saved by now. This replaces any earlier look.
    Look(u64),
    /// What one cycle computed for one gateway's actuators.
    Computed {
        /// The holder's epoch.
        epoch: Epoch,
        /// The gateway whose scan began the cycle. A computed point belongs to one gateway's cycles.
        gateway: GatewayId,
        /// The cycle's number, which rises within an epoch and a gateway.
        cycle: u64,
        /// The points that changed; all of them in an epoch's first cycle.
        values: Vec<(PointId, f32)>,
    },
    /// Control wants these saved. It asks again until it sees them among the settings.
    Save(Vec<Reply>),
    /// A survivor's control runs on these, which came with its state and are later than what it was told.
    InUse(Vec<(PointId, Setting)>),
    /// A survivor is still fetching the states that use these. Writes of them wait, so as to outrank what is in use.
    AwaitsStates(Vec<PointId>),
    /// The leases are in a queue, and take this long to be answered. It is said again while that lasts.
    MakeRoom(Duration),
    /// The network loses nothing, and commands are so long on their way that it may be narrow. It is said again
    /// while that lasts.
    Narrow(Duration),
    /// A gateway has said how an action ended.
    Outcome(ActionId, Outcome),
    /// A gateway has sent this.
    Refill(GatewayId, Refill),
    /// The arbiter says that an earlier survivor held a write with this counter.
    CountOnFrom(u64),
    /// A token has made this copy the survivor.
    Survive {
        /// Its place among the line's tokens. One that reseeds opens the generation of that number.
        number: u32,
        /// Whether the token lets copies with lost disks start from this copy's points.
        reseed: bool,
    },
    /// The token has ended.
    StopSurviving,
}
