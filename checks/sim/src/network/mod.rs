//! What becomes of a datagram between two nodes.

mod conditions;
mod datagram;
mod traffic;

use std::time::Duration;

use baton_audit::Time;
use fastrand::Rng;

pub use self::conditions::{Conditions, Queue};
pub use self::datagram::datagram_sizes;
pub(crate) use self::datagram::{Content, Datagram, Fragmented, Session};
pub use self::traffic::Traffic;
use crate::{Plane, ms};

/// More than any simulated line has.
pub(crate) const MOST_NODES: usize = 11;
const LONGEST_BURST: Duration = ms(400);
const MEAN_SPELL: Duration = ms(50);
const MINUTE: Duration = ms(60_000);
pub(crate) const LONGEST_STRAGGLE: Duration = ms(6_000);

/// One direction between two nodes, which are named by their positions.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Link {
    pub network: usize,
    pub plane: Plane,
    pub from: usize,
    pub to: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Passage {
    #[default]
    Open,
    Clogged,
    Cut,
}

type PerPair<T> = [[T; MOST_NODES]; MOST_NODES];
type PerLink<T> = [PerPair<T>; 2];

#[derive(Debug, Default)]
pub(crate) struct Network {
    pub conditions: Conditions,
    /// By plane.
    pub traffic: [Traffic; 2],
    passages: PerLink<Passage>,
    dark_until: PerLink<Time>,
    extra_delays: PerLink<Duration>,
    longest_datagrams: PerLink<Option<usize>>,
    /// Whether a spell of loss is on, and until when that is so. It strikes both planes alike.
    spells: PerPair<(bool, Time)>,
    /// The bytes that were in the queue, and when.
    backlog: (f64, Time),
}

impl Network {
    /// Ends every fault. What is in the queue stays there.
    pub fn clear(&mut self) {
        (self.conditions, self.passages, self.dark_until) = Default::default();
        (self.extra_delays, self.longest_datagrams) = Default::default();
    }

    pub fn obstruct(&mut self, Link { plane, from, to, .. }: Link, how: Passage) {
        let passage = &mut self.passages[plane as usize][from][to];
        *passage = how.max(*passage);
    }

    pub fn slow(&mut self, Link { plane, from, to, .. }: Link, by: Duration) {
        self.extra_delays[plane as usize][from][to] += by;
    }

    pub fn narrow(&mut self, Link { plane, from, to, .. }: Link, bytes: usize) {
        self.longest_datagrams[plane as usize][from][to] = Some(bytes);
    }

    pub fn passage(&self, Link { plane, from, to, .. }: Link) -> Passage {
        self.passages[plane as usize][from][to]
    }

    pub fn count_message(&mut self, plane: Plane, fragments: usize) {
        let traffic = &mut self.traffic[plane as usize];
        traffic.messages += 1;
        traffic.most_fragments = traffic.most_fragments.max(fragments);
    }

    /// When a datagram that is sent now leaves the queue, unless it is lost.
    pub fn departure(&mut self, now: Time, link: Link, size: usize, rng: &mut Rng) -> Option<Time> {
        let traffic = &mut self.traffic[link.plane as usize];
        traffic.datagrams += 1;
        traffic.bytes += size;
        let longest = self.longest_datagrams[link.plane as usize][link.from][link.to];
        if self.passage(link) == Passage::Cut || longest.is_some_and(|longest| size > longest) {
            return None;
        }
        let Some(wait) = self.enqueue(now, size) else {
            self.traffic[link.plane as usize].overflowed += 1;
            return None;
        };
        let is_lost = self.is_in_burst(now, link, rng)
            || rng.f32() < self.conditions.loss
            || self.is_in_spell(now, link, rng)
            || self.is_in_blackout(now);
        (!is_lost)
            .then_some(now + wait + self.extra_delays[link.plane as usize][link.from][link.to])
    }

    pub fn duplicates(&self, rng: &mut Rng) -> bool {
        rng.f32() < self.conditions.duplication
    }

    /// How long a datagram takes once it has left the queue.
    pub fn delay(&self, rng: &mut Rng) -> Duration {
        let Conditions { stragglers, delay, latency, jitter, mean_delay, .. } = self.conditions;
        let most = if rng.f32() < stragglers { LONGEST_STRAGGLE } else { delay };
        latency + up_to(most + jitter, rng) + exponential(mean_delay, rng)
    }

    /// How long a datagram that is sent now would wait in the queue.
    pub fn queueing(&self, now: Time) -> Duration {
        let wait = |queue: Queue| Duration::from_secs_f64(self.queued(now, queue) / queue.rate);
        self.conditions.queue.map_or(Duration::ZERO, wait)
    }

    /// Returns how long the datagram waits, unless the queue is full.
    fn enqueue(&mut self, now: Time, size: usize) -> Option<Duration> {
        let Some(queue) = self.conditions.queue else { return Some(Duration::ZERO) };
        if self.queueing(now) > queue.depth {
            return None;
        }
        self.backlog = (self.queued(now, queue) + size as f64, now);
        Some(self.queueing(now))
    }

    fn queued(&self, now: Time, Queue { rate, others, .. }: Queue) -> f64 {
        let (bytes, then) = self.backlog;
        (bytes - (now - then).as_secs_f64() * (rate - others)).max(0.0)
    }

    fn is_in_burst(&mut self, now: Time, link: Link, rng: &mut Rng) -> bool {
        let dark_until = &mut self.dark_until[link.plane as usize][link.from][link.to];
        if rng.f32() < self.conditions.bursts {
            *dark_until = now + up_to(LONGEST_BURST, rng);
        }
        now < *dark_until
    }

    fn is_in_spell(&mut self, now: Time, link: Link, rng: &mut Rng) -> bool {
        let share = self.conditions.spells;
        if share == 0.0 {
            return false;
        }
        let mean_lull = MEAN_SPELL.mul_f32((1.0 - share) / share);
        let (is_on, until) = &mut self.spells[link.from][link.to];
        while *until <= now {
            *is_on = !*is_on;
            *until = *until + exponential(if *is_on { MEAN_SPELL } else { mean_lull }, rng);
        }
        *is_on
    }

    fn is_in_blackout(&self, now: Time) -> bool {
        let since_last = (now + MINUTE / 2).0 % Time::from(MINUTE).0;
        Duration::from_nanos(since_last) < self.conditions.blackout
    }
}

/// Any span from zero to `most`.
pub(crate) fn up_to(most: Duration, rng: &mut Rng) -> Duration {
    Duration::from_nanos(rng.u64(..=most.as_nanos() as u64))
}

/// Throws no dice for a mean of zero, so that a condition that is off leaves a seed's story alone.
fn exponential(mean: Duration, rng: &mut Rng) -> Duration {
    if mean.is_zero() { mean } else { mean.mul_f64(-(1.0 - rng.f64()).ln()) }
}
