//! Notices a network that has stopped carrying what one peer sends to one port.
//!
//! A datagram goes on both networks, or they take turns, so each is the other's probe. Those of full length are also
//! judged by themselves, since a network with too small an MTU carries all the others.
//! It raises an alarm, and ends the taking of turns. Nothing is accepted differently for it.

use std::time::Duration;

use baton_model::{LocalTime, Network};

use crate::MAX_DATAGRAM;
use crate::probes::Probe;

/// The padded heartbeats of the leases are longer than this, and are the only long datagrams on a standby's links.
const NEARLY_FULL: usize = MAX_DATAGRAM - 100;
/// Longer than a ring takes to reconverge, and than any burst of a congested network.
const SILENT_AFTER: Duration = Duration::from_secs(1);
/// On a link that is mostly idle, a datagram or two that were lost by chance can span any time.
const FEWEST_MISSED: u32 = 5;
/// A link that has been idle for this long says nothing of the networks as they are now.
const STALE_AFTER: Duration = Duration::from_secs(3);
/// Those of full length are rarer.
const FULL_STALE_AFTER: Duration = Duration::from_secs(5);
/// If a network has missed something, and nothing has come since for so long, a probe is sent to settle it.
const ASK_AFTER: Duration = Duration::from_millis(700);
/// While a twin is on its way, a network may have missed that and the last that went alone. More are a loss...
const MOST_MISSED_WITHOUT_LOSS: u32 = 2;
/// ...which is remembered so long.
const LOSS_MEMORY: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct Silence {
    of_all: Misses,
    of_full: Misses,
    lost_at: Option<LocalTime>,
    /// The network that last brought a datagram which was sent on that alone.
    last_turn: Option<Network>,
    asked_at: LocalTime,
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
    /// One that `is_alone` was not sent on the other, so it tries neither at full length.
    pub fn hear(
        &mut self,
        now: LocalTime,
        network: Network,
        length: usize,
        is_alone: bool,
        is_first: bool,
    ) {
        // A network that has brought nothing at all has not been tried at full length.
        if self.of_all.network(now, STALE_AFTER).is_some() {
            self.of_full = Misses::default();
        } else if length >= NEARLY_FULL && !is_alone {
            self.of_full.hear(now, network, is_first);
        }
        self.of_all.hear(now, network, is_first);
        if self.of_all.0.iter().flatten().any(|missed| missed.count > MOST_MISSED_WITHOUT_LOSS) {
            (self.lost_at, self.last_turn) = (Some(now), None);
        }
    }

    /// That datagram was sent on this network alone. The other's turn came before it.
    pub fn hear_turn(&mut self, now: LocalTime, network: Network) {
        if self.last_turn.replace(network) == Some(network) {
            self.lost_at = Some(now);
        }
    }

    /// The network that is silent while the other is not.
    pub fn network(&self, now: LocalTime) -> Option<Network> {
        let of_full = || self.of_full.network(now, FULL_STALE_AFTER);
        self.of_all.network(now, STALE_AFTER).or_else(of_full)
    }

    /// Whether either network has lately lost anything.
    pub fn has_lost(&self, now: LocalTime) -> bool {
        self.lost_at.is_some_and(|at| now - at < LOSS_MEMORY)
    }

    /// The probes whose answers would show whether a network still misses what it last did, if those are due.
    pub fn poll_questions(&mut self, now: LocalTime) -> &'static [Probe] {
        let is_open = |misses: &Misses| {
            let mut missed = misses.0.iter().flatten();
            missed.any(|it| (ASK_AFTER..STALE_AFTER).contains(&(now - it.last)))
        };
        let probes: &[_] = match (is_open(&self.of_full), is_open(&self.of_all)) {
            _ if now - self.asked_at < ASK_AFTER => return &[],
            (true, _) => &[Probe::FULL, Probe::SHORT],
            (false, true) => &[Probe::SHORT],
            (false, false) => return &[],
        };
        self.asked_at = now;
        probes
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_datagrams_that_took_their_turn_on_one_network_do_not_count_against_the_other() {
        let mut silence = Silence::default();
        for cycle in 0..50 {
            let now = LocalTime::default() + Duration::from_millis(100) * cycle;
            silence.hear(now, Network::First, NEARLY_FULL, true, true);
            silence.hear(now, Network::Second, 100, true, true);
            assert_eq!(silence.network(now), None);
        }
    }
}
