//! What a replica says about itself.

use std::time::Duration;

use baton_model::{Copies, CopyId, GatewayId, Gateways};

use crate::{Loss, Standing, View};

/// The state of one copy's points.
#[derive(Clone, Debug, PartialEq)]
pub struct Status {
    /// How far they can be trusted. Until the sensors have come this is CatchingUp, though the copy
    /// may already vote.
    pub standing: Standing,
    /// Whether a token has made this copy the survivor. It then answers whatever its standing.
    pub surviving: bool,
    /// What stands between this copy and Serving.
    pub waiting: Option<Waiting>,
    /// How many points it has fetched since it started.
    pub fetched: usize,
    /// How many points the line has.
    pub points: usize,
    /// Whether it has lost touch with a majority.
    pub cut_off: bool,
    /// How long ago it was last level with a majority.
    pub age: Duration,
    /// Whether it may lack a write that was saved over a second ago.
    pub is_stale: bool,
    /// The other copies that it hears, and their standing.
    pub peers: Vec<(CopyId, Standing)>,
    /// The gateways that have just said that they do not hear it.
    pub unheard_by: Gateways,
    /// Why its disk does not count, if it has lost data.
    pub loss: Option<Loss>,
    /// Why its disk refuses writes, if it does.
    pub disk_error: Option<String>,
    /// Whether a sync has been under way for over a second.
    pub is_disk_stalled: bool,
    /// The log's leader, if it hears one. That may be itself.
    pub leader: Option<CopyId>,
    /// Whether it has had none for longer than a doubt or an ordinary election lasts.
    pub is_leaderless: bool,
    /// The copies that the log has gone on without, as far as this one knows. None of them helps to save a write.
    pub out_of_sync: Copies,
    /// The last view that it joined.
    pub view: View,
    /// How many entries it knows to be committed.
    pub position: u64,
    /// Entries that it holds and does not know to be committed.
    pub pending: usize,
    /// Points for which it has a survivor's value that the log has yet to judge.
    pub unsaved: usize,
    /// Points whose overrides the log lists.
    pub overrides: usize,
    /// Action ids that it remembers.
    pub actions: usize,
}

impl Status {
    /// The copies that could help to save a write, if this is the status of `me`.
    pub fn serving(&self, me: CopyId) -> Copies {
        let all = self.peers.iter().copied().chain([(me, self.standing)]);
        Copies::from_iter(all.filter(|it| it.1 == Standing::Serving).map(|it| it.0))
            .without(self.out_of_sync)
    }
}

/// Why a copy is not yet Serving.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Waiting {
    /// Points are arriving.
    Fetching,
    /// It needs the state of these copies. Start or reconnect them.
    Copies(Vec<CopyId>),
    /// Every copy has answered. These gateways have yet to say how far the logs had come, in case one is old.
    Positions(Vec<GatewayId>),
    /// Every copy has answered, but these have lost data and too few have not. Only a token that
    /// allows reseeding gets the line going again.
    Reseed(Vec<CopyId>),
    /// Every copy has answered, and they have yet to elect a leader.
    Election,
    /// Its own disk has yet to sync what it fetched.
    Disk,
}
