//! The table of links: what one socket knows of each peer, and the only judge of whether a peer has failed.
//!
//! It sees no datagram. Its owner tells it of each question that it sends, and of each answer, which names
//! the sending that it answers. So a repeat never confuses a round trip, and a late answer still counts.
//!
//! A link is *late* from a sending until that or a later one is answered. Its *patience* follows how late it
//! has been while in good order. Nothing here bears on safety: it decides only how soon something is tried.
//!
//! See `journal/decisions/one-table-of-links.md`.

mod heartbeats;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_model::{LocalTime, NodeId};

use self::heartbeats::FullSize;
pub use self::heartbeats::{Heartbeat, Padding};
use crate::pacer::Width;

/// A healthy peer answers in a millisecond, but its scheduler may not.
pub const LEAST_TIMEOUT: Duration = Duration::from_millis(4);
/// No link is given up sooner than this...
pub const LEAST_PATIENCE: Duration = Duration::from_millis(60);
/// ...or later than this, which leaves a takeover most of its 2 s.
pub const MOST_PATIENCE: Duration = Duration::from_millis(800);
/// A link on which nothing has been asked for this long gets a heartbeat.
pub const HEARTBEAT: Duration = Duration::from_millis(300);

/// The timeout is the mean round trip and so many mean deviations. RFC 6298 takes four, but here a
/// timeout only asks again.
const DEVIATIONS: u32 = 2;
/// Both means are over about so many answers, as the first is in that RFC.
const MEAN_ANSWERS: u32 = 8;
/// What is assumed of a link that has never answered.
const FIRST_TIMEOUT: Duration = Duration::from_millis(50);

/// No jitter makes a usual answer take so many times as long as a quick one.
const MOST_JITTER: u32 = 32;

/// The present round trip is that of so many links.
const TIMED_LINKS: usize = 3;

/// Patience is this many times...
const PATIENCE_FACTOR: u32 = 3;
/// ...the lateness of this rank, so that two accidents slow nothing down...
const PATIENCE_RANK: usize = 3;
/// ...among those of the last minute.
pub const PATIENCE_MEMORY: Duration = Duration::from_secs(60);

/// A link that has lost something counts as lossy for so long. One that loses 1% does so twice in that time.
const LOSS_MEMORY: Duration = Duration::from_secs(10);

/// What a link's lateness says of its peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    /// It is not late, or no later than usual.
    #[default]
    Up,
    /// It has used half of its patience. That is the time to prepare.
    Suspect,
    /// It has used all of it.
    Down,
}

impl Health {
    /// The verdict on something that is so late.
    pub fn of(lateness: Duration, patience: Duration) -> Self {
        match lateness {
            _ if lateness >= patience => Self::Down,
            _ if lateness >= patience / 2 => Self::Suspect,
            _ => Self::Up,
        }
    }
}

/// The longest spells of lateness that have lately ended well, and the patience that they call for.
#[derive(Clone, Debug, Default)]
pub struct Latenesses {
    /// Oldest first. One is dropped once enough later ones are as long, since it can never again matter.
    spells: VecDeque<(LocalTime, Duration)>,
}

impl Latenesses {
    /// Something has come, and was this late.
    pub fn note(&mut self, now: LocalTime, lateness: Duration) {
        if lateness * PATIENCE_FACTOR <= LEAST_TIMEOUT {
            return;
        }
        self.spells.push_back((now, lateness.min(MOST_PATIENCE)));
        let mut longest = Longest::default();
        for position in (0..self.spells.len()).rev() {
            let (at, spell) = self.spells[position];
            if !longest.admit(spell) || now - at >= PATIENCE_MEMORY {
                self.spells.remove(position);
            }
        }
    }

    /// How late the next may be before it is given up.
    pub fn patience(&self, now: LocalTime) -> Duration {
        (self.usual_worst(now) * PATIENCE_FACTOR).clamp(LEAST_PATIENCE, MOST_PATIENCE)
    }

    /// The longest lateness that is no accident. It is zero if that is about a millisecond or less.
    pub fn usual_worst(&self, now: LocalTime) -> Duration {
        let mut longest = Longest::default();
        for &(_, spell) in self.spells.iter().filter(|&&(at, _)| now - at < PATIENCE_MEMORY) {
            longest.admit(spell);
        }
        longest.0[0]
    }
}

/// The longest few spells, shortest first.
#[derive(Default)]
struct Longest([Duration; PATIENCE_RANK]);

impl Longest {
    /// Returns whether the spell is among them.
    fn admit(&mut self, spell: Duration) -> bool {
        let is_among = spell > self.0[0];
        if is_among {
            self.0[0] = spell;
            self.0.sort_unstable();
        }
        is_among
    }
}

/// What is known of one peer. A [`LinkTable`] has one for each.
#[derive(Clone, Debug, Default)]
pub struct PeerLink {
    heard_at: Option<LocalTime>,
    asked_at: Option<LocalTime>,
    /// The newest sending that has been answered.
    answered: Option<LocalTime>,
    /// The sendings after that one, oldest first.
    unanswered: VecDeque<LocalTime>,
    /// The mean round trip, and the mean deviation from it.
    estimate: Option<(Duration, Duration)>,
    /// When the last answer came, and what the last two took.
    latest: Option<(LocalTime, [Duration; 2])>,
    lost_at: Option<LocalTime>,
    latenesses: Latenesses,
    /// Present if the table sends it heartbeats.
    full_size: Option<FullSize>,
}

impl PeerLink {
    /// A dead peer is asked for ever, so only so many sendings are remembered: the oldest, and the newest.
    const MOST_UNANSWERED: usize = 64;

    /// Something has been sent that the peer must answer.
    pub fn note_question(&mut self, now: LocalTime) {
        if self.asked_at.replace(now) != Some(now) {
            if self.unanswered.len() == Self::MOST_UNANSWERED {
                self.unanswered.remove(1);
            }
            self.unanswered.push_back(now);
        }
    }

    /// The peer has sent anything at all.
    pub fn note_message(&mut self, now: LocalTime) {
        self.heard_at = Some(now);
    }

    /// The peer has answered the sending of that time. A stamp rounds it down to the microsecond.
    pub fn note_answer(&mut self, now: LocalTime, sent: LocalTime) {
        self.note_answers(now, sent, 1);
    }

    /// The same from a peer that has `read` so many sendings at once, and names only the last. Those were not lost.
    pub fn note_answers(&mut self, now: LocalTime, sent: LocalTime, read: usize) {
        self.note_message(now);
        self.measure(now - sent);
        // A queue keeps the order, so a straggler shows none.
        if self.answered.is_none_or(|newest| newest - sent < MOST_PATIENCE) {
            let before = self.latest.map_or(now - sent, |(_, took)| took[0]);
            self.latest = Some((now, [now - sent, before]));
        }
        if self.answered >= Some(sent) {
            return;
        }
        self.answered = Some(sent);
        let covered = self.unanswered.partition_point(|&at| at - sent < Duration::from_micros(1));
        let Some(oldest) = self.unanswered.drain(..covered).next() else { return };
        // A link that was cut, or a peer that was dead, says nothing of how this network behaves.
        if sent - oldest < MOST_PATIENCE {
            self.latenesses.note(now, now - oldest);
            self.lost_at = self.lost_at.max((covered > read).then_some(now));
        }
    }

    /// No answer is owed any longer, as when the peer has restarted.
    pub fn forget_questions(&mut self) {
        self.unanswered.clear();
    }

    /// When the peer last sent anything.
    pub fn heard_at(&self) -> Option<LocalTime> {
        self.heard_at
    }

    /// When it was last asked anything.
    pub fn asked_at(&self) -> Option<LocalTime> {
        self.asked_at
    }

    /// The shorter of the last two round trips, or zero.
    pub fn latest_round_trip(&self) -> Duration {
        self.latest.map(|(_, [last, before])| last.min(before)).unwrap_or_default()
    }

    /// When the newest sending that it has answered was sent. It heard us at least as lately as that.
    pub fn answered(&self) -> Option<LocalTime> {
        self.answered
    }

    /// When its last answer came.
    pub fn answered_at(&self) -> Option<LocalTime> {
        self.latest.map(|(at, _)| at)
    }

    /// The mean round trip, once there has been one. If the last two were both longer, the link has changed.
    pub fn round_trip(&self) -> Option<Duration> {
        self.estimate.map(|(mean, _)| mean.max(self.latest_round_trip()))
    }

    /// How long to wait for an answer before asking again.
    pub fn timeout(&self) -> Duration {
        self.usual_answer().unwrap_or(FIRST_TIMEOUT).max(LEAST_TIMEOUT)
    }

    /// The same for a link that is seldom timed, whose means would remember a stall, or miss a queue, for seconds.
    pub fn prompt_timeout(&self) -> Duration {
        let lately = self.latest.map(|_| self.latest_round_trip() * MOST_JITTER);
        self.timeout()
            .min(lately.unwrap_or(Duration::MAX))
            .max(self.latest_round_trip() * 9 / 8)
            .max(LEAST_TIMEOUT)
    }

    /// The timeout without its floor, once there has been an answer.
    pub fn usual_answer(&self) -> Option<Duration> {
        self.estimate.map(|(mean, deviation)| mean + deviation * DEVIATIONS)
    }

    /// Whether it has lately lost something. A deep queue only delays.
    pub fn is_lossy(&self, now: LocalTime) -> bool {
        self.lost_at.is_some_and(|at| now - at < LOSS_MEMORY)
    }

    /// The oldest sending for which an answer is owed.
    pub fn late_since(&self) -> Option<LocalTime> {
        self.unanswered.front().copied()
    }

    /// How late it may be before it is down.
    pub fn patience(&self, now: LocalTime) -> Duration {
        self.latenesses.patience(now)
    }

    /// How late it has been while in good order.
    pub fn latenesses(&self) -> &Latenesses {
        &self.latenesses
    }

    /// When it needs a heartbeat, unless something else is asked first. A heartbeat is a question too.
    pub fn next_heartbeat(&self) -> LocalTime {
        self.asked_at.map(|at| at + HEARTBEAT).unwrap_or_default()
    }

    fn measure(&mut self, took: Duration) {
        // A peer that has stalled answers all that has piled up, and none of that is the network's time.
        let took = took.min(MOST_PATIENCE);
        let blend = |mean: Duration, sample| (mean * (MEAN_ANSWERS - 1) + sample) / MEAN_ANSWERS;
        self.estimate = Some(match self.estimate {
            None => (took, took / 2),
            Some((mean, deviation)) => (blend(mean, took), blend(deviation, took.abs_diff(mean))),
        });
    }
}

/// The links of one socket. Each plane has its own, since one may be blocked or queued and not the other.
#[derive(Clone, Debug)]
pub struct LinkTable<Peer = NodeId> {
    links: BTreeMap<Peer, PeerLink>,
    width: Width,
}

impl<Peer> Default for LinkTable<Peer> {
    fn default() -> Self {
        Self { links: BTreeMap::new(), width: Width::default() }
    }
}

/// A peer of which nothing is known.
static UNKNOWN: PeerLink = PeerLink {
    heard_at: None,
    asked_at: None,
    answered: None,
    unanswered: VecDeque::new(),
    estimate: None,
    latest: None,
    lost_at: None,
    latenesses: Latenesses { spells: VecDeque::new() },
    full_size: None,
};

impl<Peer: Copy + Ord> LinkTable<Peer> {
    /// The link to a peer.
    pub fn link(&self, peer: impl Into<Peer>) -> &PeerLink {
        self.links.get(&peer.into()).unwrap_or(&UNKNOWN)
    }

    /// The same, to tell it something.
    pub fn link_mut(&mut self, peer: impl Into<Peer>) -> &mut PeerLink {
        self.links.entry(peer.into()).or_default()
    }

    /// Every peer that has been asked or heard.
    pub fn links(&self) -> impl Iterator<Item = (Peer, &PeerLink)> + Clone {
        self.links.iter().map(|(&peer, link)| (peer, link))
    }

    /// What the network itself takes just now: the least of the latest answers on the links that answered
    /// last, and `since` that time. It shows a queue sooner than any mean, and one slow link is no queue.
    pub fn present_round_trip(&self, since: LocalTime) -> Option<Duration> {
        let mut latest = Vec::from_iter(self.links.values().filter_map(|link| link.latest));
        latest.retain(|&(at, _)| at > since);
        latest.sort_by_key(|&(at, _)| Reverse(at));
        latest.into_iter().take(TIMED_LINKS).flat_map(|(_, took)| took).min()
    }

    /// For how long the peer has owed an answer while some other peer was still to be heard. Silence from
    /// all says as much about the listener, so a node that is deaf, or was paused, suspects nobody.
    pub fn lateness(&self, peer: impl Into<Peer>) -> Duration {
        let peer = peer.into();
        let others = self.links().filter(|&(other, _)| other != peer);
        let another_heard_at = others.filter_map(|(_, link)| link.heard_at).max();
        let span = another_heard_at.zip(self.link(peer).late_since());
        span.map(|(until, since)| until - since).unwrap_or_default()
    }

    /// The verdict on a peer. Whoever waits for one asks the other peers something too, at each timeout.
    pub fn health(&self, now: LocalTime, peer: impl Into<Peer>) -> Health {
        let peer = peer.into();
        Health::of(self.lateness(peer), self.link(peer).patience(now))
    }
}
