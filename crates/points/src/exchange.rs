//! All that passes between the two planes of one copy, in order, through two one-way queues.

use std::collections::BTreeSet;
use std::ops::Range;

use baton_model::{
    Action, ActionId, AlarmChange, Append, Copies, Epoch, ForcePhase, Forces, GatewayId, Issued,
    KeyId, LocalTime, LogPosition, LoggedCeiling, OpenBooks, Outcome, Override, OverrideId,
    PointId, Renumbering, Reply, RevisionId, Stamp, Transition, Writes,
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

/// A client's write that goes straight to the holder, to become an [`Override`]: any write at a survivor, and
/// elsewhere the stops of one that has not been saved in time.
#[derive(Clone, Debug, PartialEq)]
pub struct DirectWrite {
    /// A stamp of the copy that took it, which no other has.
    pub asked: Stamp,
    /// The revision that its ids are of.
    pub revision: RevisionId,
    /// What a stop is known by on both of its roads: the key of its entry.
    pub key: KeyId,
    /// No stop is taken after this.
    pub deadline: LocalTime,
    /// Whether a survivor has taken it, so that its table will keep it.
    pub is_survivors: bool,
    /// A survivor's write is later than the entries up to here, though control may not have them.
    pub after: LogPosition,
    /// With their [marks](baton_model::Line::marks).
    pub values: Vec<DirectValue>,
}

/// One point of a [`DirectWrite`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DirectValue {
    /// The point.
    pub point: PointId,
    /// Its value.
    pub value: f64,
    /// Whether it can only stop something. A holder takes no other value, except from its own copy under a token.
    pub is_stop: bool,
    /// When it was given, if it is an order.
    pub issued: Option<Issued>,
}

/// What a section's state has that neither the log nor a table tells.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Held {
    /// All the clients' overrides.
    pub overrides: Vec<(PointId, Override)>,
    /// What it uses in place of values of a survivor's table, since another holder has driven it after those.
    pub passed_over: Vec<(PointId, f64)>,
}

impl Held {
    pub(crate) fn renumber(&mut self, ids: &Renumbering) {
        self.overrides = ids.keys(std::mem::take(&mut self.overrides));
        self.passed_over = ids.keys(std::mem::take(&mut self.passed_over));
    }
}

/// News of the clients' keys that the log honours. Entries go by their index.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SavedKeys {
    /// Of the keys that were told before, only those of these entries still count.
    pub kept: Range<u64>,
    /// Those of later entries that may be stops, oldest first.
    pub new: Vec<(u64, KeyId)>,
    /// The same, for those that their copies have made up.
    pub made_up: Vec<KeyId>,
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
    /// This copy, or one in reach, has a survivor's table that the log has yet to judge. This too comes at every tick.
    TablePending,
    /// The next committed entries, whole and in order.
    Settings(Writes),
    /// The table of forces as the next [`Self::Settings`] leave it.
    Forces(Forces),
    /// From now on ids are those of the next revision that the driver has been given. These are all its settings.
    Revised(Writes),
    /// These are now all the entries beyond those that a survivor runs on, though it cannot tell that they are saved.
    Alone(Writes),
    /// All the values of this copy's table that the log leaves standing, and the last stop that each has replaced. It comes before any standing above
    /// CatchingUp, after each change, and after [`Self::Revised`].
    Table(Vec<(PointId, Override)>),
    /// These are now all the committed lines that are in use. It comes before the settings of the same entries.
    Books(OpenBooks),
    /// The token has ended, and with it all that came as [`Self::Alone`].
    Rejoined,
    /// These are now all the direct writes whose clients wait, oldest first. Have the holder carry them out.
    Direct(Vec<DirectWrite>),
    /// Tells which stops have an entry. It comes before the settings that those entries bring.
    Keys(SavedKeys),
    /// These are now all the stops that are known to have been carried out without their entries.
    Spent(BTreeSet<(PointId, KeyId)>),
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
    /// A survivor's control runs on these, from entries that this copy lacks. They bear their state's position.
    InUse(Writes),
    /// What this gateway's committed state now has. Show it, and tell the log of the overrides that stand and are not
    /// listed. It comes at each change, and again every few seconds while there is any.
    Overrides(GatewayId, Held),
    /// Answers [`Notice::Revised`]. The requests that follow have the new ids.
    Revised,
    /// Control has a [`DirectWrite`]. Under a token that goes by the gateways that are being driven.
    Taken {
        /// Its stamp.
        asked: Stamp,
        /// The id of all its overrides.
        id: OverrideId,
        /// Their base.
        base: LogPosition,
    },
    /// Control has carried out the stops of these points under these keys. See to it that the log hears of that.
    Spent(Vec<(PointId, KeyId)>),
    /// These overrides have ended at their stops' own entries. The log must hear of that too, or it might list them.
    Saved(Vec<(PointId, OverrideId)>),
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
            Self::Save(Reply { cutoffs, values, .. }) => {
                *cutoffs = ids.keys(std::mem::take(cutoffs));
                *values =
                    values.iter().filter_map(|it| Some((ids.point(it.0)?, it.1, it.2))).collect();
            }
            Self::InUse(writes) => *writes = ids.writes(writes),
            Self::Overrides(_, held) => held.renumber(ids),
            Self::Spent(all) => *all = ids.keys(std::mem::take(all)),
            Self::Saved(all) => *all = ids.keys(std::mem::take(all)),
            _ => {}
        }
        self
    }
}
