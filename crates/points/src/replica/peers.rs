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

use std::cmp::Reverse;
use std::time::Duration;

use baton_model::{BootId, Copies, CopyId, LocalTime};

use super::Replica;
use super::pulls::Transfer;
use crate::Standing;
use crate::message::{Cursor, Echo, Heartbeat, Message, Part, Source};

/// How long a copy goes unheard before it counts as out of reach.
pub(super) const OUT_OF_REACH: Duration = Duration::from_secs(1);

/// How long a copy may lag a majority and still be in touch. A recipe on a congested network takes two seconds.
const LONGEST_LAG: Duration = Duration::from_secs(3);

/// How long we lag a peer before we pull. A heartbeat that is ahead of us usually shows a write
/// in flight, which needs no help.
const LAG_BEFORE_PULL: Duration = Duration::from_millis(250);

/// How much longer, while something large is arriving. A pull would fetch it a second time.
const LAG_WHILE_RECEIVING: Duration = Duration::from_secs(2);

/// A life that has echoed a heartbeat which we sent so lately is surely the present one.
const SURELY_ALIVE_FOR: Duration = Duration::from_millis(500);

/// How many lives of a copy we remember. The network holds no message for as long as so many take.
const MOST_LIVES: usize = 8;

/// What we know of the present life of another copy.
#[derive(Clone, Debug)]
pub(super) struct Peer {
    restarts_seen: u64,
    pub heard: Option<LocalTime>,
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
    pub level: Option<LocalTime>,
    /// The last of our queries that it has answered.
    pub query: u64,
    /// When it last helped to complete a majority for a write of ours.
    pub helped: Option<LocalTime>,
    /// We hold all that it knew to be saved up to here.
    pub cursor: Cursor,
    /// And the open entries of its ledger up to this count of changes.
    pub open_cursor: u64,
    /// What we are pulling from it.
    pub transfer: Option<Transfer>,
    /// When it last answered a pull, or when we began to wait for that.
    pub answered: LocalTime,
    /// Its last snapshot that we merged, pending batches included.
    pub merged: Option<Source>,
    /// The number of its newest pull from us.
    pub pulled: u64,
    /// When we sent the newest heartbeat that it has echoed.
    alive_at: Option<LocalTime>,
    /// The lives that we have met, this one last.
    lives: Vec<BootId>,
}

impl Peer {
    pub fn new(now: LocalTime) -> Self {
        Self {
            restarts_seen: 0,
            heard: None,
            heard_us: None,
            to_echo: None,
            round_trips: [None; 2],
            standing: Standing::CatchingUp,
            public_standing: Standing::CatchingUp,
            level: None,
            query: 0,
            helped: None,
            cursor: Cursor::default(),
            open_cursor: 0,
            transfer: None,
            answered: now,
            merged: None,
            pulled: 0,
            alive_at: None,
            lives: Vec::new(),
        }
    }

    /// Whether this is a life that the present one has replaced. To take each of its stragglers for
    /// a restart would be safe, but no round would last long enough to save a write or to catch up.
    pub fn has_outlived(&self, now: LocalTime, life: BootId) -> bool {
        self.alive_at.is_some_and(|at| now - at < SURELY_ALIVE_FOR)
            && self.lives.iter().rev().skip(1).any(|&earlier| earlier == life)
    }

    fn begin_life(&mut self, now: LocalTime, life: BootId) {
        let mut lives = std::mem::take(&mut self.lives);
        lives.retain(|&other| other != life);
        lives.push(life);
        lives.drain(..lives.len().saturating_sub(MOST_LIVES));
        *self = Self { lives, ..Self::new(now) };
    }

    fn echo(&self, now: LocalTime) -> Option<Echo> {
        let (sent_ms, came) = self.to_echo.filter(|&(_, came)| now - came < OUT_OF_REACH)?;
        Some(Echo { sent_ms, held_ms: (now - came).as_millis() as u64 })
    }

    /// A heartbeat that a later one has overtaken says nothing of the present.
    fn time(&mut self, now: LocalTime, uptime: Duration, heartbeat: &Heartbeat) {
        if self.to_echo.is_none_or(|(newest, _)| heartbeat.sent_ms >= newest) {
            self.to_echo = Some((heartbeat.sent_ms, now));
            let round_trip = heartbeat.echo.map(|Echo { sent_ms, held_ms }| {
                uptime.saturating_sub(Duration::from_millis(sent_ms.saturating_add(held_ms)))
            });
            self.round_trips = [self.round_trips[1], round_trip];
            let sent =
                |echo: Echo| now - uptime.saturating_sub(Duration::from_millis(echo.sent_ms));
            self.alive_at = self.alive_at.max(heartbeat.echo.map(sent));
        }
    }
}

impl Replica {
    pub(super) fn hear_copy(&mut self, from: CopyId, message: &Message, is_for_us: bool) {
        let is_new_life = self.outbox.meet(from.into(), message.from);
        let peer = &mut self.peers[from.index()];
        if is_new_life {
            peer.begin_life(self.now.local, message.from);
            self.restarts_seen += 1;
            self.large.courier.forget(from.into());
            self.withheld.retain(|withheld| withheld.to != from);
        }
        let ends_round = is_new_life || message.restarts_seen > peer.restarts_seen;
        peer.restarts_seen = peer.restarts_seen.max(message.restarts_seen);
        peer.heard = if is_for_us { Some(self.now.local) } else { peer.heard };
        if is_new_life {
            self.send_heartbeat(from);
        }
        if ends_round {
            self.round += 1;
            self.restart_proposals();
            self.restart_attempts();
            self.restart_merging();
        }
    }

    pub(super) fn send_heartbeat(&mut self, to: CopyId) {
        self.outbox.greet(to, self.heartbeat(to));
    }

    pub(super) fn tick_heartbeats(&mut self) {
        for peer in self.others() {
            if self.outbox.has_met(peer) && !self.congestion.needs_exact_timing() {
                self.outbox.post(peer, self.heartbeat(peer));
            } else {
                self.send_heartbeat(peer);
            }
        }
    }

    fn heartbeat(&self, to: CopyId) -> Part {
        Part::Heartbeat(Heartbeat {
            standing: self.standing,
            public_standing: self.public_standing(),
            hears_you: self.peers_in_reach().any(|(peer, _)| peer == to),
            sent_ms: self.uptime().as_millis() as u64,
            echo: self.peers[to.index()].echo(self.now.local),
            counter: self.writes.counter,
            cursor: self.cursor(),
            digest: self.digest(),
            remembered: self.log.label.remembered.clone(),
        })
    }

    /// Anti-entropy. While digests agree it costs nothing more than the heartbeat.
    pub(super) fn take_heartbeat(&mut self, from: CopyId, heartbeat: Heartbeat) {
        self.writes.raise_counter(heartbeat.counter);
        self.remember(&heartbeat.remembered);
        let agrees = heartbeat.digest == self.digest();
        let (uptime, lag) = (self.uptime(), LAG_BEFORE_PULL + self.congestion.grace());
        let lag = if self.is_receiving() { lag + LAG_WHILE_RECEIVING } else { lag };
        let peer = &mut self.peers[from.index()];
        peer.time(self.now.local, uptime, &heartbeat);
        (peer.standing, peer.public_standing) = (heartbeat.standing, heartbeat.public_standing);
        if heartbeat.hears_you {
            peer.heard_us = Some(self.now.local);
        }
        if agrees {
            peer.cursor = peer.cursor.max(heartbeat.cursor);
        }
        if heartbeat.cursor <= peer.cursor {
            peer.level = Some(self.now.local);
        } else if peer.level.is_none_or(|level| self.now.local - level >= lag) {
            self.pull_to_converge(from);
        }
    }

    pub(super) fn cursor(&self) -> Cursor {
        Cursor { values: self.registers.changes(), actions: self.ledger.changes() }
    }

    pub(super) fn digest(&self) -> u64 {
        self.registers.digest() ^ self.ledger.digest()
    }

    /// The fewest peers that make a majority with us, of those that answered soonest last time.
    /// Any that has not answered `query` comes last, or a write would wait for a dead one twice.
    pub(super) fn helpers(&self, query: Option<u64>) -> Copies {
        let able = self.peers_in_reach().filter(|&(_, standing)| standing > Standing::CatchingUp);
        let mut able: Vec<_> = able.map(|(copy, _)| copy).collect();
        let needed = self.roster.majority() - 1;
        if able.len() < needed || self.log.error().is_some() || self.pending.is_brisk() {
            return self.others().collect();
        }
        // Until one has proved quicker, each copy leans on those after it, which spreads the work.
        able.sort_by_key(|&copy| {
            let peer = &self.peers[copy.index()];
            (Some(peer.query) < query, Reverse(peer.helped), copy < self.me)
        });
        able.into_iter().take(needed).collect()
    }

    pub(super) fn peers_in_reach(&self) -> impl Iterator<Item = (CopyId, Standing)> {
        self.others().filter_map(|copy| {
            let peer = &self.peers[copy.index()];
            (self.now.local - peer.heard? < OUT_OF_REACH).then_some((copy, peer.standing))
        })
    }

    pub(super) fn public_standing_of(&self, peer: CopyId) -> (CopyId, Standing) {
        (peer, self.peers[peer.index()].public_standing)
    }

    /// One slow peer is that peer's trouble. If all are slow, there is a queue in the network.
    pub(super) fn shortest_round_trip(&self) -> Option<Duration> {
        let peers = self.peers_in_reach().map(|(copy, _)| &self.peers[copy.index()]);
        peers.flat_map(|peer| peer.round_trips).flatten().min()
    }

    pub(super) fn uptime(&self) -> Duration {
        self.now.local - self.catch_up.started
    }

    /// How long ago we were level with a majority. To hear them again is not yet to be current.
    pub(super) fn written_age(&self, now: LocalTime) -> Duration {
        now - self.last_with_majority(|peer| peer.level)
    }

    pub(super) fn is_cut_off(&self, now: LocalTime) -> bool {
        now - self.last_with_majority(|peer| peer.heard) >= OUT_OF_REACH
    }

    /// A copy that hears a majority and is not heard can neither fetch what it missed nor save. One that
    /// is heard may still be failing to fetch.
    pub(super) fn is_in_touch(&self, now: LocalTime) -> bool {
        now - self.last_with_majority(|peer| peer.heard_us) < OUT_OF_REACH
            && self.written_age(now) < LONGEST_LAG
    }

    /// The latest time since which something has happened with enough peers to make a majority.
    fn last_with_majority(&self, last: impl Fn(&Peer) -> Option<LocalTime>) -> LocalTime {
        let mut times: Vec<_> = self.peers.iter().filter_map(last).collect();
        times.sort_unstable_by(|a, b| b.cmp(a));
        times.get(self.roster.majority() - 2).copied().unwrap_or(self.catch_up.started)
    }
}
