//! How many pieces a node may have on their way, if they are to leave no queue.
//!
//! A fixed window will not do. Leases do not slow down for it, so it sits in the queue for as long as the
//! link's *spare* capacity takes to carry it. Even one piece can be too much, so a sender also rests.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_model::{LocalTime, NodeId};

use crate::QueueWatch;

/// After a pause, nothing is known of the network.
const FIRST_WINDOW: f64 = 2.0;
/// The least that a receipt adds to the window, however near its round trip is to a queue's.
const LEAST_GROWTH: f64 = 0.1;

/// Jitter delays some pieces, and a queue all. So a round trip is the shortest of so many, if they are so recent.
const SAMPLES: (usize, Duration) = (3, Duration::from_millis(200));

/// No line takes a round trip as short as this for a queue.
const QUICK: Duration = Duration::from_millis(150);

/// With a fifth of a link free, a queue takes so many times its share of the round trip to drain.
const RESTS_PER_DELAY: u32 = 3;
/// Its peers must not think that the sender has given up.
const LONGEST_REST: Duration = Duration::from_millis(400);

#[derive(Clone, Debug)]
pub(super) struct Pace {
    window: f64,
    rests_until: Option<LocalTime>,
    /// How many pieces have gone since the last receipt from anybody, and when the last did.
    unanswered: (usize, LocalTime),
    paths: BTreeMap<NodeId, Path>,
}

#[derive(Clone, Debug, Default)]
struct Path {
    watch: QueueWatch,
    samples: VecDeque<(LocalTime, Duration)>,
    last_piece: LocalTime,
    /// Whatever went before this has left the network.
    passed: LocalTime,
}

impl Path {
    fn is_clear(&self) -> bool {
        self.passed >= self.last_piece
    }

    /// Whether a slow answer that comes now is a straggler: something that went after its question was quick.
    fn has_overtaken(&self, now: LocalTime, round_trip: Duration) -> bool {
        round_trip > QUICK && now - round_trip < self.passed
    }
}

impl Default for Pace {
    fn default() -> Self {
        let (unanswered, paths) = Default::default();
        Self { window: FIRST_WINDOW, rests_until: None, unanswered, paths }
    }
}

impl Pace {
    /// Learns from a receipt. The transport never has more than `most` pieces on their way.
    pub fn note_receipt(&mut self, now: LocalTime, from: NodeId, sample: Duration, most: usize) {
        self.unanswered.0 = 0;
        let watch = self.note_sample(now, from, sample);
        if !watch.has_queue() {
            let growth = (1.0 - sample.div_duration_f64(watch.limit())).max(LEAST_GROWTH);
            self.window = (self.window + growth).min(most as f64);
        }
    }

    /// Learns from any other answer. One that any peer's has overtaken shows at most a queue on its own
    /// link, of which receipts will tell, and its sender may be dead.
    pub fn note_round_trip(&mut self, now: LocalTime, from: NodeId, sample: Duration) {
        if !self.paths.values().any(|path| path.has_overtaken(now, sample)) {
            self.note_sample(now, from, sample);
        }
    }

    /// Returns what that path now shows.
    fn note_sample(&mut self, now: LocalTime, from: NodeId, sample: Duration) -> QueueWatch {
        let path = self.paths.entry(from).or_default();
        if path.has_overtaken(now, sample) {
            return path.watch;
        }
        let Path { watch, samples, .. } = path;
        samples.push_front((now, sample));
        samples.truncate(SAMPLES.0);
        let recent = samples.iter().filter(|&&(at, _)| now - at < SAMPLES.1);
        let round_trip = recent.map(|&(_, took)| took).fold(sample, Duration::min);
        watch.note(now, round_trip);
        if watch.has_queue() {
            let rest =
                (round_trip.saturating_sub(watch.limit()) * RESTS_PER_DELAY).min(LONGEST_REST);
            (self.window, self.rests_until) = (1.0, Some(now + rest));
        }
        *watch
    }

    /// If something that was `sent` to a peer after a piece has been answered quickly, that piece is in no
    /// queue. Its receipt was only late by jitter, or is missing by loss.
    pub fn note_passage(&mut self, peer: NodeId, sent: LocalTime, round_trip: Duration) {
        if round_trip > QUICK {
            return;
        }
        let path = self.paths.entry(peer).or_default();
        path.passed = path.passed.max(sent);
        if path.is_clear() {
            path.watch.note(sent, round_trip);
            if self.paths.values().all(|path| !path.watch.has_queue()) {
                (self.window, self.rests_until) = (self.window.max(FIRST_WINDOW), None);
            }
        }
        if self.paths.values().all(Path::is_clear) {
            self.unanswered.0 = 0;
        }
    }

    /// The longest of the round trips that have just been seen, since one queue may hold them all.
    pub fn round_trip(&self, now: LocalTime) -> Option<Duration> {
        let latest = self.paths.values().filter_map(|path| path.samples.front());
        latest.filter(|&&(at, _)| now - at < SAMPLES.1).map(|it| it.1.min(LONGEST_REST)).max()
    }

    /// Whether one more piece may join those that were sent at these times. A peer that was slow and is
    /// now dead is long awaited, and must not keep the window from the others for as long.
    pub fn has_room(
        &self,
        now: LocalTime,
        in_flight: impl Iterator<Item = (NodeId, LocalTime)>,
    ) -> bool {
        let has_passed = |to, sent| self.paths.get(&to).is_some_and(|path| path.passed > sent);
        let recent =
            in_flight.filter(|&(to, sent)| !has_passed(to, sent) && now - sent < LONGEST_REST);
        self.rests_until.is_none() && recent.count() < self.window as usize
    }

    pub fn note_sent(&mut self, now: LocalTime, to: NodeId) {
        self.paths.entry(to).or_default().last_piece = now;
        self.unanswered = (self.unanswered.0 + 1, now);
    }

    /// If a whole window has had no receipt, it is probably in a queue. Silent peers are then seldom tried.
    pub fn spares_the_silent(&self, now: LocalTime) -> bool {
        let (count, last) = self.unanswered;
        count > self.window as usize && now - last < LONGEST_REST
    }

    pub fn handle_timeout(&mut self, now: LocalTime, is_idle: bool) {
        self.rests_until.take_if(|until| now >= *until);
        if is_idle && self.rests_until.is_none() {
            (self.window, self.unanswered.0) = (FIRST_WINDOW, 0);
        }
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        self.rests_until
    }
}
