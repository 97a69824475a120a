//! Finds out that a link is blocked, or loses long datagrams as one with a wrong MTU does, before it is needed.
//!
//! These verdicts are for people, who must not be alarmed in vain, so they take longer than a link's patience.
//! A blocked link shows within 2 s and a narrow one within 5, if the
//! round trip is under 15 ms.

use std::time::Duration;

use baton_model::{BootId, LocalTime, Stamp};
use serde::{Deserialize, Serialize};

use super::{HEARTBEAT, LinkTable, PeerLink};
use crate::pacer::Width;

/// A link that is only kept ready is tried this often. Each try wakes both ends, for 60 lines.
const TRY_EVERY: Duration = Duration::from_millis(550);
/// So it waits up to so long for a moment at which its owner is awake anyway, as for every second renewal.
const LEEWAY: Duration = Duration::from_millis(100);
/// An answer is missed after a timeout, but nothing hurries this one, so not before this.
const LEAST_MISSED: Duration = Duration::from_millis(150);
/// The link is then tried this often...
const TRY_AGAIN: Duration = Duration::from_millis(60);
/// ...or this often, if no link has been losing anything, since its peer is then probably dead...
const TRY_AGAIN_WITHOUT_LOSS: Duration = Duration::from_millis(190);
/// ...until it is blocked. The second in between outlasts two bursts of loss.
const BLOCKED_AFTER: Duration = Duration::from_millis(1_150);

/// A heartbeat of full size costs as much as twenty short ones, so it is rare.
const FULL_EVERY: Duration = HEARTBEAT.saturating_mul(10);
/// A slow link has little room to spare, so there it waits for so many round trips, but no longer than this.
const FULL_EVERY_ROUND_TRIPS: u32 = 200;
const RAREST_FULL: Duration = Duration::from_secs(15);
/// The short one that goes just ahead of it is told from the one behind by a stamp that is so much earlier.
const AHEAD: Duration = Duration::from_micros(2);
/// A network that loses a quarter of its round trips loses so many in a row once in 16 million times.
const LOST_IN_A_ROW: u32 = 12;

/// A question that only asks to be sent back as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// When it was sent.
    pub sent: Stamp,
    /// Present if it is of full size.
    pub padding: Option<Padding>,
    /// Whether its sender has found the network [narrow](LinkTable::is_narrow), if it has measured that.
    pub is_narrow: Option<bool>,
}

/// Bytes that say nothing, and fill a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u8>", into = "Vec<u8>")]
pub struct Padding;

impl Padding {
    /// What the longest stamp and boot id leave of a datagram.
    const BYTES: usize = 1_137;
}

impl From<Padding> for Vec<u8> {
    fn from(_: Padding) -> Self {
        vec![0; Padding::BYTES]
    }
}

impl From<Vec<u8>> for Padding {
    fn from(_: Vec<u8>) -> Self {
        Self
    }
}

/// The trial of one link at full size. A full heartbeat is lost only once a short one has overtaken it, so
/// a dead peer is not blamed, and none is repeated while it waits in a queue.
#[derive(Clone, Copy, Debug)]
pub(super) struct FullSize {
    /// Its first turn. Links that fell into step, as after an outage, would make a burst for ever.
    first: LocalTime,
    due: LocalTime,
    trial: Option<Trial>,
    lost: u32,
}

/// A short heartbeat, a full one and another short one, until the last is answered.
#[derive(Clone, Copy, Debug)]
struct Trial {
    sent: Stamp,
    first_came: Option<LocalTime>,
    full_came: Option<LocalTime>,
}

impl FullSize {
    /// The two heartbeats that are to go just ahead of this one.
    fn begin(&mut self, last: Heartbeat) -> [Heartbeat; 2] {
        self.trial = Some(Trial { sent: last.sent, first_came: None, full_came: None });
        [
            Heartbeat { sent: last.sent.earlier_by(AHEAD), ..last },
            Heartbeat { padding: Some(Padding), ..last },
        ]
    }

    fn end(&mut self, now: LocalTime, took: Duration, trial: Trial, width: &mut Width) {
        if let Some(full_came) = trial.full_came {
            width.note_trial(took, trial.first_came, full_came, now);
        } else {
            self.lost = self.lost.saturating_add(1);
            self.due = now + if self.lost < LOST_IN_A_ROW { TRY_AGAIN } else { TRY_EVERY };
        }
    }

    fn turn_after(&self, time: LocalTime) -> LocalTime {
        self.first + FULL_EVERY * (time - self.first).div_duration_f64(FULL_EVERY).ceil() as u32
    }
}

impl<Peer: Copy + Ord> LinkTable<Peer> {
    /// For links that are taken to be sound now. They take turns at full size, so that this makes no burst,
    /// and a fault that many share is soon met.
    pub fn with_heartbeats(now: LocalTime, peers: impl IntoIterator<Item = Peer>) -> Self {
        let peers = Vec::from_iter(peers);
        let link = |nth: u32| {
            let due = now + TRY_EVERY + FULL_EVERY * nth / peers.len() as u32;
            let full_size = Some(FullSize { first: due, due, trial: None, lost: 0 });
            PeerLink { asked_at: Some(now), full_size, ..PeerLink::default() }
        };
        let links = (0..).zip(&peers).map(|(nth, &peer)| (peer, link(nth))).collect();
        Self { links, ..Self::default() }
    }

    /// Keeps up the links to these peers from now on. What is known of one stands if it `is_same` as before.
    pub fn change_peers(
        &mut self,
        now: LocalTime,
        peers: impl IntoIterator<Item = Peer>,
        is_same: impl Fn(Peer) -> bool,
    ) {
        let known = std::mem::replace(&mut self.links, Self::with_heartbeats(now, peers).links);
        for (peer, link) in known.into_iter().filter(|it| is_same(it.0)) {
            self.links.entry(peer).and_modify(|it| *it = link);
        }
    }

    /// The heartbeats to send now, in this order, from this life of ours.
    pub fn poll_heartbeats(&mut self, now: LocalTime, boot: BootId) -> Vec<(Peer, Heartbeat)> {
        let (sent, mut heartbeats) = (Stamp::new(boot, now), Vec::new());
        let (passed, is_narrow) = (self.newest_answered(), self.width.measured());
        let again = self.try_again_after(now);
        let short = Heartbeat { sent, padding: None, is_narrow };
        for (&peer, link) in &mut self.links {
            let next_try = link.next_try(now, passed, again);
            let Some(full) = link.full_size.as_mut().filter(|it| now >= next_try.min(it.due))
            else {
                continue;
            };
            if now >= full.due {
                full.due = now + TRY_EVERY;
                if full.trial.is_none() {
                    heartbeats.extend(full.begin(short).map(|it| (peer, it)));
                }
            }
            link.note_question(now);
            heartbeats.push((peer, short));
        }
        if self.width.take_news() {
            heartbeats.extend(self.links.keys().map(|&peer| (peer, short)));
        } else if heartbeats.is_empty() {
            heartbeats.extend(self.hurry_a_trial(now, short).into_iter().flatten());
        }
        heartbeats
    }

    /// One out of turn, if the width is in doubt and no other is on its way.
    fn hurry_a_trial(&mut self, now: LocalTime, last: Heartbeat) -> Option<[(Peer, Heartbeat); 3]> {
        let latest = self.links.values().filter_map(|link| link.latest).max();
        let (_, [took, _]) = latest.unwrap_or_default();
        self.width.note_round_trip(took);
        let mut trials = self.links.values().filter_map(|link| link.full_size?.trial);
        let is_free = trials.all(|it| last.sent.since(it.sent) > Some(HEARTBEAT.max(took * 3)));
        let heard = self.links.iter_mut().filter(|(_, link)| {
            link.heard_at > Some(now - HEARTBEAT)
                && link.full_size.is_some_and(|it| it.trial.is_none())
        });
        let (&peer, link) = heard.max_by_key(|(_, link)| link.heard_at)?;
        let [first, full] = link
            .full_size
            .as_mut()
            .filter(|_| is_free && self.width.hurries(now, took))?
            .begin(last);
        Some([first, full, last].map(|heartbeat| (peer, heartbeat)))
    }

    /// When next to poll, at the latest.
    pub fn heartbeat_deadline(&self, now: LocalTime) -> Option<LocalTime> {
        let (passed, again) = (self.newest_answered(), self.try_again_after(now));
        let tried = self.links.values().filter(|link| link.full_size.is_some());
        let latest = |link: &PeerLink| match link.late_since() {
            _ if link.is_in_doubt(now) => link.next_try(now, passed, again),
            Some(since) if !link.is_blocked(now) => since + link.timeout().max(LEAST_MISSED),
            _ => link.next_try(now, passed, again) + LEEWAY,
        };
        tried.map(latest).min()
    }

    fn try_again_after(&self, now: LocalTime) -> Duration {
        let is_lossy = self.links.values().any(|link| link.is_lossy(now));
        if is_lossy { TRY_AGAIN } else { TRY_AGAIN_WITHOUT_LOSS }
    }

    /// A queue keeps the order, so nothing that was sent before this is still in one that all links share.
    fn newest_answered(&self) -> Option<LocalTime> {
        self.links.values().filter_map(PeerLink::answered).max()
    }

    /// A heartbeat has come back.
    pub fn note_heartbeat(
        &mut self,
        now: LocalTime,
        boot: BootId,
        peer: Peer,
        heartbeat: Heartbeat,
    ) {
        let Some((link, took)) = self.links.get_mut(&peer).zip(heartbeat.sent.age(boot, now))
        else {
            return;
        };
        // On a narrow link a full one takes far longer than anything that is urgent.
        if heartbeat.padding.is_none() {
            link.note_answer(now, now - took);
        }
        let spacing = link.round_trip().unwrap_or_default() * FULL_EVERY_ROUND_TRIPS;
        let Some(full) = &mut link.full_size else { return };
        if heartbeat.padding.is_some() {
            let earliest = now + spacing.clamp(FULL_EVERY, RAREST_FULL) - FULL_EVERY / 2;
            (full.due, full.lost) = (full.turn_after(earliest), 0);
            match full.trial.as_mut().filter(|it| it.sent == heartbeat.sent) {
                Some(trial) => trial.full_came = Some(now),
                // It was overtaken, which no queue allows.
                None => self.width.note(false),
            }
        } else if let Some(trial) = full.trial.take_if(|it| !heartbeat.sent.precedes(it.sent)) {
            full.end(now, took, trial, &mut self.width);
        } else if let Some(trial) = &mut full.trial
            && heartbeat.sent == trial.sent.earlier_by(AHEAD)
        {
            trial.first_came = Some(now);
        }
    }

    /// Takes another node's heartbeat, for what it says of the network.
    pub fn hear_heartbeat(&mut self, heartbeat: Heartbeat) {
        self.width.hear(heartbeat.is_narrow);
    }

    /// Whether the network carries so little that the line's own repeats could fill it. An answer that is late
    /// there is in a queue, whatever else may have been lost.
    pub fn is_narrow(&self) -> bool {
        self.width.is_narrow()
    }

    /// The peers that have owed an answer for longer than any burst of loss explains.
    pub fn blocked(&self, now: LocalTime) -> impl Iterator<Item = Peer> {
        self.links().filter(move |(_, link)| link.is_blocked(now)).map(|(peer, _)| peer)
    }

    /// The peers that answer short heartbeats, and no full ones.
    pub fn narrow(&self) -> impl Iterator<Item = Peer> {
        let is_narrow = |link: &PeerLink| link.full_size.is_some_and(|it| it.lost >= LOST_IN_A_ROW);
        self.links().filter(move |(_, link)| is_narrow(link)).map(|(peer, _)| peer)
    }
}

impl PeerLink {
    /// Whether it has owed an answer for longer than any burst of loss explains.
    pub fn is_blocked(&self, now: LocalTime) -> bool {
        self.late_since().is_some_and(|since| now - since >= BLOCKED_AFTER)
    }

    /// The peer has shown in some other way that it heard us at that time, which does a short heartbeat's work.
    pub fn note_use(&mut self, at: LocalTime) {
        self.unanswered.retain(|&sent| sent > at);
        self.asked_at = self.asked_at.max(Some(at));
    }

    /// Something else needs the network, so no heartbeat is due for a while.
    pub fn put_off_heartbeats(&mut self, now: LocalTime) {
        self.note_use(now);
        self.hold_heartbeats(now);
    }

    /// The same, but a link that is blocked stays so.
    pub fn hold_heartbeats(&mut self, now: LocalTime) {
        if self.late_since().is_none() {
            self.asked_at = self.asked_at.max(Some(now - TRY_EVERY / 2));
        }
        for full in self.full_size.iter_mut() {
            full.due = full.due.max(full.turn_after(now + TRY_AGAIN));
        }
    }

    fn is_in_doubt(&self, now: LocalTime) -> bool {
        let missed_after = self.timeout().max(LEAST_MISSED);
        self.late_since().is_some_and(|since| now - since >= missed_after) && !self.is_blocked(now)
    }

    /// Unless another link has answered what was sent later, ours may be in a queue, and the wait doubles.
    fn next_try(&self, now: LocalTime, passed: Option<LocalTime>, again: Duration) -> LocalTime {
        let asked_at = self.asked_at.unwrap_or_default();
        asked_at
            + match self.late_since().filter(|_| self.is_in_doubt(now)) {
                None => TRY_EVERY,
                Some(since) if passed >= Some(since - Duration::from_micros(1)) => again,
                Some(since) => (asked_at - since).clamp(again, HEARTBEAT),
            }
    }
}
