//! The other copies: their lives, their heartbeats, and the rounds that their restarts end.
//!
//! A copy can acknowledge a write, lose its disk, recover from peers that lack the write, and
//! still be counted. Crash vectors prevent that by ordering each copy's lives, but our boot ids
//! have no order, so the same is done with rounds. Every message says how many new lives its
//! sender has met. When that count or the sender's own boot id changes, we begin a new round,
//! and only answers to questions of the present round count.
//!
//! So every member of a majority was alive after all the others had met every life that they
//! knew of when they answered. If one of them later loses its disk, it recovers from at least one
//! of the rest, whose snapshot comes after its answer and so holds the write.

use std::time::Duration;

use baton_model::{BootId, CopyId, LocalTime, Roster};

use crate::message::{Echo, Heartbeat, Message};
use crate::{Standing, Version};

/// How long a copy goes unheard before it counts as out of reach.
pub(super) const OUT_OF_REACH: Duration = Duration::from_secs(1);

/// How long a copy may lag a majority and still be in touch. A recipe on a congested network takes two seconds.
const LONGEST_LAG: Duration = Duration::from_secs(3);

/// A life that has echoed a heartbeat which we sent so lately is surely the present one.
const SURELY_ALIVE_FOR: Duration = Duration::from_millis(500);

/// How many lives of a copy we remember. The network holds no message for as long as so many take.
const MOST_LIVES: usize = 8;

#[derive(Clone, Debug)]
pub(super) struct Peers {
    /// By [`CopyId`]. Our own place stays unmet.
    peers: Vec<Peer>,
    majority: usize,
    started: LocalTime,
    restarts_seen: u64,
    round: u64,
    /// The highest write that we have denied, since a denial last ended the others' rounds.
    denied: Option<Version>,
}

/// What we know of the present life of another copy.
#[derive(Clone, Debug, Default)]
struct Peer {
    restarts_seen: u64,
    heard: Option<LocalTime>,
    /// When it last said that it hears us.
    heard_us: Option<LocalTime>,
    /// Its newest heartbeat's reading of its clock, and when that came.
    to_echo: Option<(u64, LocalTime)>,
    /// What its last two heartbeats' echoes showed. One slow message alone is no sign of a queue.
    round_trips: [Option<Duration>; 2],
    standing: Standing,
    /// What it tells its clients.
    public_standing: Standing,
    /// When we last knew that we held everything that it shows.
    level: Option<LocalTime>,
    /// We show all that it showed at this time. It is no later than its message left, however late that came.
    shown: Option<LocalTime>,
    /// We show every write that it helped to save before this time.
    current: Option<LocalTime>,
    /// When we sent the newest heartbeat that it has echoed.
    alive_at: Option<LocalTime>,
    /// The lives that we have met, this one last.
    lives: Vec<BootId>,
}

impl Peer {
    fn begin_life(&mut self, life: BootId) {
        let mut lives = std::mem::take(&mut self.lives);
        lives.retain(|&other| other != life);
        lives.push(life);
        lives.drain(..lives.len().saturating_sub(MOST_LIVES));
        *self = Self { lives, ..Self::default() };
    }

    /// A heartbeat that a later one has overtaken says nothing of the present.
    fn time(&mut self, now: LocalTime, uptime: Duration, heartbeat: &Heartbeat) {
        if self.to_echo.is_none_or(|(newest, _)| heartbeat.sent_ms >= newest) {
            self.to_echo = Some((heartbeat.sent_ms, now));
            let round_trip = heartbeat.echo.map(|echo| echo.round_trip(uptime));
            self.round_trips = [self.round_trips[1], round_trip];
            let sent =
                |echo: Echo| now - uptime.saturating_sub(Duration::from_millis(echo.sent_ms));
            self.alive_at = self.alive_at.max(heartbeat.echo.map(sent));
        }
    }
}

impl Peers {
    pub fn new(roster: Roster, now: LocalTime) -> Self {
        let peers = vec![Peer::default(); roster.copies.into()];
        let majority = roster.majority();
        Self { peers, majority, started: now, restarts_seen: 0, round: 0, denied: None }
    }

    pub fn round(&self) -> u64 {
        self.round
    }

    pub fn begin_round(&mut self) {
        self.round += 1;
    }

    pub fn note_denied(&mut self, version: Version) {
        self.denied = self.denied.max(Some(version));
    }

    /// If we may have denied the write, whoever next hears us begins a new round, as if we had met a new life.
    pub fn note_acknowledged(&mut self, version: Version) {
        self.restarts_seen += u64::from(self.denied.take_if(|denied| version <= *denied).is_some());
    }

    pub fn restarts_seen(&self) -> u64 {
        self.restarts_seen
    }

    pub fn uptime(&self, now: LocalTime) -> Duration {
        now - self.started
    }

    /// Whether this is a life that the present one has replaced. To take each of its stragglers for
    /// a restart would be safe, but no round would last long enough to save a write or to catch up.
    pub fn has_outlived(&self, now: LocalTime, copy: CopyId, life: BootId) -> bool {
        let peer = &self.peers[copy.index()];
        peer.alive_at.is_some_and(|at| now - at < SURELY_ALIVE_FOR)
            && peer.lives.iter().rev().skip(1).any(|&earlier| earlier == life)
    }

    /// Notes a message, and says whether it tells of a restart, so that a new round must begin.
    pub fn hear(
        &mut self,
        now: LocalTime,
        from: CopyId,
        message: &Message,
        is_new_life: bool,
        is_for_us: bool,
    ) -> bool {
        let peer = &mut self.peers[from.index()];
        if is_new_life {
            peer.begin_life(message.from);
            self.restarts_seen += 1;
        }
        let ends_round = is_new_life || message.restarts_seen > peer.restarts_seen;
        peer.restarts_seen = peer.restarts_seen.max(message.restarts_seen);
        peer.heard = if is_for_us { Some(now) } else { peer.heard };
        ends_round
    }

    pub fn take_heartbeat(&mut self, now: LocalTime, from: CopyId, heartbeat: &Heartbeat) {
        let uptime = self.uptime(now);
        let peer = &mut self.peers[from.index()];
        peer.time(now, uptime, heartbeat);
        (peer.standing, peer.public_standing) = (heartbeat.standing, heartbeat.public_standing);
        if heartbeat.hears_you {
            peer.heard_us = Some(now);
        }
    }

    pub fn echo(&self, now: LocalTime, to: CopyId) -> Option<Echo> {
        let (sent_ms, came) = self.peers[to.index()].to_echo?;
        let held = now - came;
        (held < OUT_OF_REACH).then_some(Echo { sent_ms, held_ms: held.as_millis() as u64 })
    }

    /// We hold everything that this peer shows.
    pub fn note_level(&mut self, now: LocalTime, peer: CopyId) {
        self.peers[peer.index()].level = Some(now);
    }

    /// The earliest at which a heartbeat can have been sent, by our own clock.
    pub fn date_of(&self, now: LocalTime, heartbeat: &Heartbeat) -> Option<LocalTime> {
        Some(now - heartbeat.echo?.round_trip(self.uptime(now)))
    }

    /// We show everything that this peer showed at some time after `date`. `doubt` is what it said then of
    /// its [pending batches](super::pending::Pending::doubt), if it had caught up.
    pub fn note_shown(&mut self, peer: CopyId, date: LocalTime, doubt: Option<Duration>) {
        let peer = &mut self.peers[peer.index()];
        peer.shown = peer.shown.max(Some(date));
        peer.current = peer.current.max(doubt.map(|doubt| date - doubt));
    }

    /// A time at which a batch's writer had yet to call it saved, given that we do not show it.
    pub fn last_known_unanswered(&self, version: Version) -> Option<LocalTime> {
        self.peers.get(version.writer().index())?.shown.filter(|_| self.has_present_writer(version))
    }

    /// Whether the present life of some peer took this write.
    pub fn has_present_writer(&self, version: Version) -> bool {
        let life = self.peers.get(version.writer().index()).and_then(|writer| writer.lives.last());
        life.is_some_and(|&life| version.is_from(life))
    }

    pub fn has_lagged(&self, now: LocalTime, peer: CopyId, lag: Duration) -> bool {
        self.peers[peer.index()].level.is_none_or(|level| now - level >= lag)
    }

    pub fn heard(&self, copy: CopyId) -> Option<LocalTime> {
        self.peers.get(copy.index())?.heard
    }

    pub fn in_reach(&self, now: LocalTime) -> impl Iterator<Item = (CopyId, Standing)> {
        self.heard_lately(now).map(|(copy, peer)| (copy, peer.standing))
    }

    /// What the peers in reach tell their clients.
    pub fn public_standings(&self, now: LocalTime) -> impl Iterator<Item = (CopyId, Standing)> {
        self.heard_lately(now).map(|(copy, peer)| (copy, peer.public_standing))
    }

    /// One slow peer is that peer's trouble. If all are slow, there is a queue in the network.
    pub fn shortest_round_trip(&self, now: LocalTime) -> Option<Duration> {
        self.heard_lately(now).flat_map(|(_, peer)| peer.round_trips).flatten().min()
    }

    fn heard_lately(&self, now: LocalTime) -> impl Iterator<Item = (CopyId, &Peer)> {
        let peers = (0..).map(CopyId).zip(&self.peers);
        peers.filter(move |(_, peer)| peer.heard.is_some_and(|heard| now - heard < OUT_OF_REACH))
    }

    /// How long ago we were level with a majority. To hear them again is not yet to be level, and a copy
    /// that is catching up vouches for nothing.
    pub fn level_age(&self, now: LocalTime) -> Duration {
        let level = |peer: &Peer| peer.level.filter(|_| peer.standing > Standing::CatchingUp);
        now - self.last_with_majority(level)
    }

    /// We show every write that was saved longer ago than this, since some copy of any majority helped
    /// to save it. `our_doubt` is of our own pending batches, if we have caught up.
    pub fn written_age(&self, now: LocalTime, our_doubt: Option<Duration>) -> Duration {
        let theirs = self.peers.iter().filter_map(|peer| Some(now - peer.current?));
        let mut ages: Vec<_> = theirs.chain(our_doubt).collect();
        ages.sort_unstable();
        ages.get(self.majority - 1).copied().unwrap_or(self.uptime(now))
    }

    pub fn is_cut_off(&self, now: LocalTime) -> bool {
        now - self.last_with_majority(|peer| peer.heard) >= OUT_OF_REACH
    }

    /// A copy that hears a majority and is not heard can neither fetch what it missed nor save. One that
    /// is heard may still be failing to fetch.
    pub fn is_in_touch(&self, now: LocalTime) -> bool {
        now - self.last_with_majority(|peer| peer.heard_us) < OUT_OF_REACH
            && self.level_age(now) < LONGEST_LAG
    }

    /// The latest time since which something has happened with enough peers to make a majority.
    fn last_with_majority(&self, last: impl Fn(&Peer) -> Option<LocalTime>) -> LocalTime {
        let mut times: Vec<_> = self.peers.iter().filter_map(last).collect();
        times.sort_unstable_by(|a, b| b.cmp(a));
        times.get(self.majority - 2).copied().unwrap_or(self.started)
    }
}
