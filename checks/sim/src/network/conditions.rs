//! How a network behaves, and the named networks on which Baton is measured.

use std::time::Duration;

use crate::ms;

/// How many lines share the plant's network.
const LINES: f64 = 60.0;
/// What a congested network carries, in multiples of the plant's healthy traffic.
const HEADROOM: f64 = 1.25;
/// How deep its queue is.
const SHORT_QUEUE: Duration = ms(50);

/// How all links treat each datagram. Datagrams overtake one another whenever their delays differ.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Conditions {
    /// The chance that a datagram is lost.
    pub loss: f32,
    /// The chance that its link goes dark, for up to 400 ms.
    pub bursts: f32,
    /// The share of the time in which each direction of each link loses everything, in spells of
    /// 50 ms on average.
    pub spells: f32,
    /// How long everything is lost in the middle of each minute.
    pub blackout: Duration,
    /// The chance that a message of one datagram arrives twice.
    pub duplication: f32,
    /// What every datagram takes.
    pub latency: Duration,
    /// What switches and kernels add to that, evenly spread. Without it, nodes run in lockstep.
    pub jitter: Duration,
    /// It takes up to this much more, evenly spread too.
    pub delay: Duration,
    /// And this much more on average, exponentially spread.
    pub mean_delay: Duration,
    /// The chance that it takes up to 6 s in place of `delay`.
    pub stragglers: f32,
    /// The bottleneck that all links and both planes share, if there is one.
    pub queue: Option<Queue>,
    /// Whether that is known to carry more than the line needs, so that only the line could fill it.
    pub has_room: bool,
}

/// A bottleneck that sends datagrams in the order in which they came, and drops them when it is full.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Queue {
    /// What it carries, in bytes a second.
    pub rate: f64,
    /// How much of that other lines use, steadily.
    pub others: f64,
    /// The longest that a datagram waits in it.
    pub depth: Duration,
}

impl Conditions {
    /// Nothing is lost, and a datagram takes a fraction of a millisecond.
    pub const HEALTHY: Self = Self {
        loss: 0.0,
        bursts: 0.0,
        spells: 0.0,
        blackout: Duration::ZERO,
        duplication: 0.0,
        latency: Duration::from_micros(30),
        jitter: Duration::from_micros(200),
        delay: Duration::ZERO,
        mean_delay: Duration::ZERO,
        stragglers: 0.0,
        queue: None,
        has_room: false,
    };

    /// 1% loss, up to 20 ms of jitter, and a ring that reconverges once a minute.
    pub const BUSY: Self = Self { loss: 0.01, delay: ms(20), blackout: ms(200), ..Self::HEALTHY };

    /// 10% of datagrams are lost, each by itself, and none is delayed.
    pub const LOSSY: Self = Self { loss: 0.1, ..Self::HEALTHY };

    /// The links of a [congested](Self::congested) network, without its queue.
    pub const CONGESTED_LINKS: Self = Self { spells: 0.1, mean_delay: ms(30), ..Self::HEALTHY };

    /// The same, with a queue that other lines keep full: 50 ms more, and 5% more loss.
    pub const SATURATED: Self = Self { loss: 0.05, latency: ms(50), ..Self::CONGESTED_LINKS };

    /// 10% loss in spells, 30 ms of delay on average, and a queue of 50 ms that carries a quarter
    /// more than 60 healthy lines send. One such line sends `healthy` bytes a second.
    pub fn congested(healthy: f64) -> Self {
        let (rate, others) = (healthy * LINES * HEADROOM, healthy * (LINES - 1.0));
        Self { queue: Some(Queue { rate, others, depth: SHORT_QUEUE }), ..Self::CONGESTED_LINKS }
    }

    /// A slow link of the line's own, with so much buffer that it answers a flood with delay alone.
    pub fn deep_queue(rate: f64) -> Self {
        Self { queue: Some(Queue { rate, others: 0.0, depth: ms(5_000) }), ..Self::HEALTHY }
    }

    /// Whether nodes can no longer be said to reach each other, as the promise of 2 s requires.
    /// They can on a busy, a lossy and a congested network, and behind a deep queue that has room.
    pub(crate) fn is_severe(&self) -> bool {
        let is_mild = self.loss + self.stragglers <= 0.01
            && self.bursts + self.spells == 0.0
            && self.latency.max(self.delay).max(self.mean_delay) <= ms(5)
            && self.blackout.is_zero();
        let links = Self { queue: None, ..*self };
        let is_named = [Self::BUSY, Self::LOSSY, Self::CONGESTED_LINKS].contains(&links);
        let is_deep = self.queue.is_some_and(|queue| queue.depth > SHORT_QUEUE);
        !(is_mild || is_named) || is_deep && !self.has_room
    }
}

impl Default for Conditions {
    fn default() -> Self {
        Self::HEALTHY
    }
}
