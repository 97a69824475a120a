//! The other copies: when each was last heard, and what it said of itself.

use std::time::Duration;

use baton_model::{CopyId, LocalTime, Roster};

use crate::message::Condition;

/// How long a copy goes unheard before it counts as out of reach.
pub(super) const OUT_OF_REACH: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub(super) struct Peers {
    /// By [`CopyId`]. Our own place stays unheard.
    peers: Vec<Peer>,

    started: LocalTime,
}

#[derive(Clone, Copy, Debug, Default)]
struct Peer {
    /// When we first heard its present life, and when we last heard any.
    met_at: LocalTime,
    spoke_at: Option<LocalTime>,
    /// When it last addressed this life of ours.
    heard_at: Option<LocalTime>,
    condition: Condition,
}

impl Peers {
    pub fn new(now: LocalTime) -> Self {
        let peers = vec![Default::default(); Roster::MOST_COPIES];
        Self { peers, started: now }
    }

    pub fn meet(&mut self, now: LocalTime, copy: CopyId) {
        self.peers[copy.index()] = Peer { met_at: now, ..Peer::default() };
    }

    pub fn hear(&mut self, now: LocalTime, from: CopyId, is_for_us: bool) {
        let peer = &mut self.peers[from.index()];

        (peer.spoke_at, peer.heard_at) = (Some(now), peer.heard_at.max(is_for_us.then_some(now)));
    }

    /// Whether the life of that copy which we know has addressed this life of ours.
    pub fn knows_us(&self, copy: CopyId) -> bool {
        self.peers[copy.index()].heard_at.is_some()
    }

    /// Whether a peer has had so long to answer. A life that has never addressed ours may be long dead, and its
    /// message a straggler. So its time counts from when those who did answer appeared.
    pub fn has_had(&self, now: LocalTime, copy: CopyId, span: Duration) -> bool {
        let is_overdue = self.in_reach(now).all(|it| now - self.peers[it.0.index()].met_at >= span);
        self.silence(now, copy) >= span || is_overdue && self.peers[copy.index()].heard_at.is_none()
    }

    pub fn note_condition(&mut self, of: CopyId, condition: Condition) {
        self.peers[of.index()].condition = condition;
    }

    pub fn silence(&self, now: LocalTime, peer: CopyId) -> Duration {
        now - self.peers[peer.index()].spoke_at.unwrap_or(self.started)
    }

    pub fn in_reach(&self, now: LocalTime) -> impl Iterator<Item = (CopyId, Condition)> + Clone {
        let peers = (0..).map(CopyId).zip(&self.peers);
        let heard =
            peers.filter(move |(_, it)| it.heard_at.is_some_and(|at| now - at < OUT_OF_REACH));
        heard.map(|(copy, it)| (copy, it.condition))
    }

    /// Those in reach whose condition passes the test.
    pub fn those(&self, now: LocalTime, test: impl Fn(Condition) -> bool) -> baton_model::Copies {
        self.in_reach(now).filter(|it| test(it.1)).map(|it| it.0).collect()
    }

    /// Whether every quorum has a copy whose host is like this. All then gather their writes alike, since one that did not would undo the gain.
    pub fn are_half(&self, now: LocalTime, ours: Condition, test: fn(&Condition) -> bool) -> bool {
        let all = self.in_reach(now).map(|it| it.1).chain([ours]);
        all.clone().filter(test).count() * 2 >= all.count()
    }

    pub fn is_cut_off(&self, now: LocalTime, roster: Roster, me: CopyId) -> bool {
        !roster.voters.is_majority(self.in_reach(now).map(|it| it.0).chain([me]).collect())
            && now - self.started >= OUT_OF_REACH
    }
}
