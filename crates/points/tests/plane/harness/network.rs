//! A network that loses, delays, repeats and reorders.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_model::{LocalTime, NodeId};
use baton_points::Message;

/// What one datagram carries. A longer message is lost with any of its fragments.
const DATAGRAM: usize = 1_100;

pub struct Network {
    rng: fastrand::Rng,
    pub loss: f64,
    pub duplication: f64,
    /// Each message takes 100 µs, and up to this much more.
    pub jitter: Duration,
    /// Bytes a second, through one queue that all links share and that drops nothing.
    pub capacity: Option<f64>,
    /// When that queue will be empty.
    pub busy_until: LocalTime,
    /// What every message takes besides.
    pub delay: Duration,
    /// The share of messages that take up to 5 s, and so may outlive their sender or recipient.
    pub stragglers: f64,
    pub datagrams: usize,
    pub bytes: usize,
    pub longest: usize,
    cuts: BTreeSet<(NodeId, NodeId)>,
    in_flight: BTreeMap<(LocalTime, usize), (NodeId, NodeId, Message)>,
}

impl Network {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: fastrand::Rng::with_seed(!seed),
            loss: 0.0,
            duplication: 0.0,
            jitter: Duration::ZERO,
            capacity: None,
            busy_until: LocalTime::default(),
            delay: Duration::ZERO,
            stragglers: 0.0,
            datagrams: 0,
            bytes: 0,
            longest: 0,
            cuts: BTreeSet::new(),
            in_flight: BTreeMap::new(),
        }
    }

    pub fn congest(&mut self) {
        (self.loss, self.jitter) = (0.1, Duration::from_millis(60));
    }

    pub fn cut_one_way(&mut self, from: impl Into<NodeId>, to: impl Into<NodeId>) {
        self.cuts.insert((from.into(), to.into()));
    }

    pub fn cut(&mut self, one: impl Into<NodeId> + Copy, others: &[impl Into<NodeId> + Copy]) {
        for &other in others {
            self.cut_one_way(one, other);
            self.cut_one_way(other, one);
        }
    }

    pub fn heal(&mut self) {
        self.cuts.clear();
    }

    pub fn send(&mut self, now: LocalTime, from: NodeId, to: NodeId, message: Message) {
        let bytes = postcard::to_stdvec(&message).unwrap().len();
        let fragments = bytes.div_ceil(DATAGRAM);
        self.bytes += bytes;
        self.longest = self.longest.max(bytes);
        let sending = self.capacity.map_or(0.0, |capacity| bytes as f64 / capacity);
        self.busy_until = self.busy_until.max(now) + Duration::from_secs_f64(sending);
        let earliest = self.busy_until + self.delay + Duration::from_micros(100);
        for _ in 0..1 + usize::from(self.rng.f64() < self.duplication) {
            self.datagrams += fragments;
            if self.cuts.contains(&(from, to)) || (0..fragments).any(|_| self.rng.f64() < self.loss)
            {
                continue;
            }
            let is_straggler = self.rng.f64() < self.stragglers;
            let most = if is_straggler { Duration::from_secs(5) } else { self.jitter };
            let arrival = earliest + most.mul_f64(self.rng.f64());
            self.in_flight.insert((arrival, self.datagrams), (from, to, message.clone()));
        }
    }

    /// Delays the messages that are on their way at this moment, and no others.
    pub fn hold_up(&mut self, span: Duration) {
        let later = |((arrival, number), message)| ((arrival + span, number), message);
        self.in_flight = std::mem::take(&mut self.in_flight).into_iter().map(later).collect();
    }

    pub fn next_arrival(&self) -> Option<LocalTime> {
        self.in_flight.first_key_value().map(|(&(arrival, _), _)| arrival)
    }

    pub fn receive(&mut self, now: LocalTime) -> Option<(NodeId, NodeId, Message)> {
        self.in_flight
            .first_entry()
            .filter(|first| first.key().0 <= now)
            .map(|first| first.remove())
    }
}
