//! Notices a network that has stopped carrying what one peer sends.
//!
//! Every datagram goes on both networks, so each is the other's probe. Those of full length are also judged
//! by themselves, since a network with too small an MTU carries all the others.
//! It raises an alarm and no more: nothing is sent or accepted differently for it.

use std::time::Duration;

use baton_model::{LocalTime, Network};

use crate::MAX_DATAGRAM;

/// Longer than a ring takes to reconverge, and than any burst of a congested network.
const SILENT_AFTER: Duration = Duration::from_secs(1);
/// On a link that is mostly idle, a datagram or two that were lost by chance can span any time.
const FEWEST_MISSED: u32 = 5;
/// A link that has been idle for this long says nothing of the networks as they are now.
const STALE_AFTER: Duration = Duration::from_secs(3);

/// How often a link must carry a datagram of full length, for the loss of those to be noticed.
pub const FULL_DATAGRAM_EVERY: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct Silence {
    of_all: Misses,
    of_full: Misses,
}

/// By network.
#[derive(Debug, Default)]
struct Misses([Option<Missed>; 2]);

/// The datagrams that the other network has brought first, since this one last brought any.
#[derive(Clone, Copy, Debug)]
struct Missed {
    count: u32,
    first: LocalTime,
    last: LocalTime,
}

impl Silence {
    /// `network` has brought an authentic datagram, which it had not brought before.
    pub fn hear(&mut self, now: LocalTime, network: Network, length: usize, is_first: bool) {
        self.of_all.hear(now, network, is_first);
        if length == MAX_DATAGRAM {
            self.of_full.hear(now, network, is_first);
        }
    }

    /// The network that is silent while the other is not.
    pub fn network(&self, now: LocalTime) -> Option<Network> {
        let of_full = || self.of_full.network(now, STALE_AFTER + FULL_DATAGRAM_EVERY);
        self.of_all.network(now, STALE_AFTER).or_else(of_full)
    }
}

impl Misses {
    fn hear(&mut self, now: LocalTime, network: Network, is_first: bool) {
        for (other, missed) in Network::BOTH.into_iter().zip(&mut self.0) {
            if other == network {
                *missed = None;
            } else if is_first {
                let missed = missed.get_or_insert(Missed { count: 0, first: now, last: now });
                (missed.count, missed.last) = (missed.count.saturating_add(1), now);
            }
        }
    }

    fn network(&self, now: LocalTime, stale_after: Duration) -> Option<Network> {
        Network::BOTH.into_iter().find(|network| {
            self.0[network.index()].is_some_and(|Missed { count, first, last }| {
                count >= FEWEST_MISSED && last - first >= SILENT_AFTER && now - last < stale_after
            })
        })
    }
}
