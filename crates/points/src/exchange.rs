//! All that passes between the two planes of one copy, in order, through two one-way queues.

use std::collections::BTreeSet;
use std::ops::Range;

use baton_model::{
    Action, ActionId, AlarmChange, Append, Copies, CopyId, DriveTime, Epoch, ForcePhase, Forces,
    GatewayId, KeyId, LoggedCeiling, OpenBooks, Outcome, PointId, Reply, RevisionId, Stamp,
    Transition, Writes,
};
use serde::{Deserialize, Serialize};

use crate::Refill;

/// How far a copy's points can be trusted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// It may lack saved writes, so it does not answer, drive or acknowledge.
    #[default]
    CatchingUp,
    /// It holds every saved write.
    Serving,
}

/// A client's write that can only stop something, and that has not been saved in time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Halt {
    /// A stamp of the copy that took it, which no other halt has.
    pub id: Stamp,
    /// The key of its write.
    pub key: KeyId,
    /// The revision that its ids are of.
    pub revision: RevisionId,
    /// Its values.
    pub values: Vec<(PointId, f64)>,
}

/// News of the keys that the log honours. Entries go by their index.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SavedKeys {
    /// Whether these are the keys that no client has chosen, which expire apart from the others.
    pub are_made_up: bool,
    /// Of the keys that were told before, only those of these entries still count.
    pub kept: Range<u64>,
    /// Those of later entries that may be halts, oldest first.
    pub new: Vec<(u64, KeyId)>,
}

/// Where one copy's control stands, for a write's [`Witnesses`](baton_model::Witnesses).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Testimony {
    /// The stamp of the [question](Notice::WantWitnesses).
    pub asked: Stamp,
    /// All the steps that the copy has made, in any life, lie before this. None that it will make does.
    pub time: DriveTime,
    /// Whether it drives under a token.
    pub is_surviving: bool,
    /// By gateway, its last step that has been obeyed.
    pub obeyed: Vec<DriveTime>,
}

/// From the point plane to the side of the copy that drives.
#[derive(Clone, Debug, PartialEq)]
pub enum Notice {
    /// The copy's standing has changed. The settings that it rests on were sent first.
    Standing(Standing),
    /// The disk is known to be old, so nothing else on it is to be relied on. This comes before
    /// any standing that was reached without the disk.
    OldDisk,
    /// The lease's ceiling has changed. One that is current comes before any standing above CatchingUp.
    Ceiling(LoggedCeiling),
    /// Whether the log now has an open view, whose leader this copy hears.
    HasLeader(bool),
    /// The log has committed the revision of this number, which this copy has yet to take up.
    Committed(u64),
    /// Catching up is held up by copies that have fallen silent, though a majority of disks look sound,
    /// or is slow. The copy may lend its vote meanwhile.
    HeldUp,
    /// The point plane is running and level with a majority, so settings are current. It says so at every tick.
    InTouch,
    /// A copy in reach is still saving what it took as a survivor. This too comes at every tick.
    Merging,
    /// The next committed entries, whole and in order.
    Settings(Writes),
    /// The table of forces as the next [`Self::Settings`] leave it.
    Forces(Forces),
    /// From now on ids are those of the next revision that the driver has been given. These are all its settings.
    Revised(Writes),
    /// What a survivor runs on beyond those: the rest of its log, and the writes that it has taken alone.
    Alone(Writes),
    /// These are now all the committed lines that are in use. It comes before the settings of the same entries.
    Books(OpenBooks),
    /// The token has ended, and with it all that came as [`Self::Alone`].
    Rejoined,
    /// These are now all the halts whose clients wait. Have the holder carry them out.
    Halts(Vec<Halt>),
    /// Tells which halts have an entry. It comes before the settings that those entries bring.
    Keys(SavedKeys),
    /// These are now all the unsaved halts of which the log knows that they have been carried out.
    Spent(BTreeSet<(PointId, KeyId)>),
    /// Ask every copy for its [`Testimony`].
    WantWitnesses(Stamp),
    /// That copy has asked for ours by the point plane.
    Summons(CopyId, Stamp),
    /// Every write saved before the [`Request::Refresh`] of this epoch has been sent as settings.
    Refreshed(Epoch),
    /// The same, for the writes that these copies helped to save. They are not yet a majority.
    Sources(Epoch, Copies),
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
    /// We have won this epoch: merge a majority's saved writes, without waiting for any disk.
    /// Under a token's epoch there is no majority, and what this copy has must do.
    Refresh(Epoch),
    /// Have the ceiling raised to this, however long that takes.
    RaiseCeiling(Epoch),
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
    Save(Reply),
    /// And these, until it sees them in the [books](Notice::Books).
    Append(Append),
    /// These are for the alarm journal. They come once.
    Journal(Vec<AlarmChange>),
    /// Control has brought the forces of these ids so far. It says so until it sees that in the table.
    Forces(Vec<(u32, ForcePhase)>),
    /// A survivor's control runs on these. They came with a gateway's state, and bear its position.
    InUse(Writes),
    /// Answers [`Notice::Revised`]. The requests that follow have the new ids.
    Revised,
    /// The [`Halt`] of this id has been carried out.
    Halted(Stamp),
    /// A copy's answer to a [`Notice::WantWitnesses`].
    Testimony(CopyId, Testimony),
    /// Our answer to that copy's [`Notice::Summons`].
    Testify(CopyId, Testimony),
    /// What the network can spare has changed.
    Room(baton_wire::Room),
    /// A gateway has said how an action ended.
    Outcome(ActionId, Outcome),
    /// A gateway has sent this.
    Refill(GatewayId, Refill),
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

impl Request {
    /// The same under the later revision's ids, less what is of points that go.
    #[must_use]
    pub fn renumbered(mut self, transition: &Transition) -> Self {
        let ids = &transition.ids;
        match &mut self {
            Self::Computed { values, .. } => {
                *values = values
                    .iter()
                    .filter_map(|it| Some((transition.streamed(it.0)?, it.1)))
                    .collect();
            }
            Self::Save(Reply { cutoffs, keys, values, .. }) => {
                *keys = ids.keys(std::mem::take(keys));
                *cutoffs = ids.keys(std::mem::take(cutoffs));
                *values =
                    values.iter().filter_map(|it| Some((ids.point(it.0)?, it.1, it.2))).collect();
            }
            Self::InUse(writes) => *writes = ids.writes(writes),
            _ => {}
        }
        self
    }
}
