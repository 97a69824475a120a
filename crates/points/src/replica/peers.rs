//! The other copies: when each was last heard, and what it said of itself.

use std::time::Duration;

use baton_model::{CopyId, LocalTime, Roster};

use crate::message::Condition;

/// How long a copy goes unheard before it counts as out of reach.
pub(super) const OUT_OF_REACH: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub(super) struct Peers {
    /// By [`CopyId`]. Our own place stays unheard.
    peers: Vec<(Option<LocalTime>, Condition)>,
    majority: usize,
    started: LocalTime,
}

impl Peers {
    pub fn new(roster: Roster, now: LocalTime) -> Self {
        let peers = vec![Default::default(); roster.copies.into()];
        Self { peers, majority: roster.majority(), started: now }
    }

    /// A peer has addressed this life of ours.
    pub fn hear(&mut self, now: LocalTime, from: CopyId) {
        self.peers[from.index()].0 = Some(now);
    }

    pub fn note_condition(&mut self, of: CopyId, condition: Condition) {
        self.peers[of.index()].1 = condition;
    }

    pub fn silence(&self, now: LocalTime, peer: CopyId) -> Duration {
        now - self.peers[peer.index()].0.unwrap_or(self.started)
    }

    pub fn in_reach(&self, now: LocalTime) -> impl Iterator<Item = (CopyId, Condition)> + Clone {
        let peers = (0..).map(CopyId).zip(&self.peers);
        let heard = peers.filter(move |(_, it)| it.0.is_some_and(|at| now - at < OUT_OF_REACH));
        heard.map(|(copy, it)| (copy, it.1))
    }

    pub fn is_cut_off(&self, now: LocalTime) -> bool {
        self.in_reach(now).count() + 1 < self.majority && now - self.started >= OUT_OF_REACH
    }
}
