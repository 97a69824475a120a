//! How long a gateway waits for its holder, and how often it asks meanwhile. Both are learned from the answers.
//!
//! Two things make a living holder silent. A network loses datagrams, and the remedy is to ask often. A crowded host
//! keeps it from a core, and there the remedy is to wait, since each question only adds to the crowd.

use std::time::Duration;

use baton_model::LocalTime;
use baton_wire::{Latenesses, PeerLink};

use crate::figures;

#[derive(Debug)]
pub(super) struct Patience {
    cycle: Duration,
    pub gateways: u32,
    /// Whether the copies have found that repeats could fill the network.
    pub is_narrow: bool,
    /// The link to whichever copy holds the line.
    link: PeerLink,
    first_answer_at: Option<LocalTime>,
    /// The mean round trip.
    usual: Duration,
    stalls: Latenesses,
    /// What was sent before this has waited in a stall that is already counted.
    stalls_counted_until: LocalTime,
    span: Duration,
    timeout: Duration,
    is_lossy: bool,
}

impl Patience {
    pub fn new(cycle: Duration, gateways: u32) -> Self {
        Self {
            cycle: figures::detection_cycle(cycle),
            gateways,
            is_narrow: false,
            link: PeerLink::default(),
            first_answer_at: None,
            usual: Duration::ZERO,
            stalls: Latenesses::default(),
            stalls_counted_until: LocalTime::default(),
            span: figures::cautious_patience(cycle),
            timeout: figures::cautious_timeout(cycle),
            is_lossy: false,
        }
    }

    /// The patience that this link calls for.
    pub fn alone(&self) -> Duration {
        self.span
    }

    /// Loss seldom strikes many links together. So where there is any, a few gateways wait as long as more would between them.
    pub fn with_siblings(&self) -> Duration {
        if !self.is_lossy {
            return self.span;
        }
        let shared = self.span * figures::WITNESSES_TO_LOSS / self.gateways.max(1);
        shared.min(figures::LONGEST_PATIENCE).max(self.span)
    }

    /// How long an answer usually takes at most.
    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    pub fn is_lossy(&self) -> bool {
        self.is_lossy
    }

    /// Whether the network loses, and has room for the remedy.
    pub fn asks_often(&self) -> bool {
        self.is_lossy && !self.is_narrow
    }

    /// Whether an answer that is not there at once has probably been lost.
    pub fn is_quick_and_lossy(&self) -> bool {
        self.is_lossy && figures::is_quiet(self.timeout, self.cycle)
    }

    /// How long after the last of so many `tries` the next is due. After the last, only the scans ask.
    pub fn next_wait(&self, waited: Duration, tries: u32) -> Option<Duration> {
        let shortest = Duration::from_nanos(
            (self.span.as_nanos() as u64).div_ceil(figures::TRIES_IN_A_PATIENCE.into()),
        );
        if !self.asks_often() {
            let half = shortest * figures::TRIES_IN_A_PATIENCE / 2;
            let first = self.link.usual_answer().unwrap_or(self.timeout).clamp(shortest, half);
            let next_half = half * (waited.div_duration_f64(half) + 0.01) as u32 + half - waited;
            let wait = if tries == 0 { first.min(next_half) } else { next_half };
            return (waited < self.with_siblings() * figures::PATIENCES_OF_TRIES).then_some(wait);
        }
        if self.is_quick_and_lossy() && tries < figures::QUICK_TRIES {
            return Some(shortest.min(self.scan_repeat()));
        }
        let wait = shortest.max(waited.saturating_sub(self.with_siblings()) / 8);
        (waited < self.span * figures::LOSSY_PATIENCES_OF_TRIES).then_some(wait)
    }

    /// How long a scan is left to itself before it goes again.
    pub fn scan_repeat(&self) -> Duration {
        if self.is_quick_and_lossy() {
            return (self.link.latest_round_trip() * 2).max(figures::QUICKEST);
        }
        self.link.usual_answer().unwrap_or(self.timeout).min(self.cycle / 2)
    }

    /// A scan has gone out. If a later sending is answered first, it was lost.
    pub fn note_scan(&mut self, now: LocalTime) {
        self.link.note_question(now);
    }

    /// No scan is owed an answer any longer.
    pub fn forget_scans(&mut self) {
        self.link.forget_questions();
    }

    /// A command has answered the scan that was `sent` then.
    pub fn note_answer(&mut self, now: LocalTime, sent: LocalTime) {
        if self.link.answered() >= Some(sent) {
            return;
        }
        self.link.note_answer(now, sent);
        self.is_lossy = self.link.is_lossy(now);
        let took = (now - sent).min(figures::LONGEST_PATIENCE / 2);
        let has_slowed = took > self.usual * 4 && took > self.span / 2;
        let answers = if has_slowed { figures::SUDDEN_ANSWERS } else { figures::MEAN_ANSWERS };
        self.usual = match self.first_answer_at {
            Some(_) => (self.usual * (answers - 1) + took) / answers,
            None => took,
        };
        self.first_answer_at.get_or_insert(now);
        self.note_stall(now, sent);
    }

    /// A copy has answered the look that was `sent` then. If we have had it replaced meanwhile, that was needless.
    pub fn note_present(&mut self, now: LocalTime, sent: LocalTime) {
        // What has waited all that time was not lost, though the holder then reads only the newest scan.
        if now - sent > self.span / 2 && !self.is_lossy {
            self.forget_scans();
        }
        self.note_stall(now, sent);
    }

    fn note_stall(&mut self, now: LocalTime, sent: LocalTime) {
        // No patience would have outlasted a longer one.
        if sent >= self.stalls_counted_until && now - sent < figures::LONGEST_PATIENCE {
            self.stalls.note(now, now - sent);
            self.stalls_counted_until = now;
        }
        self.learn(now);
    }

    fn learn(&mut self, now: LocalTime) {
        let usual_answer = self.link.usual_answer().unwrap_or(self.timeout);
        let is_young = self.first_answer_at.is_none_or(|at| now - at < figures::YOUTH);
        let cautious = figures::cautious_patience(self.cycle);
        let least = if is_young { cautious } else { figures::least_patience(self.cycle) };
        let excess = self.stalls.usual_worst(now).saturating_sub(self.usual);
        let mut for_stalls = self.usual + excess * figures::STALL_FACTOR;
        // There the slowest answers are the network's, which delays each question by itself.
        if self.is_lossy && !figures::is_quiet(usual_answer, self.cycle) {
            for_stalls = for_stalls.min(cautious);
        }
        let for_the_network = self.usual.mul_f64(figures::round_trips_of_patience(self.is_lossy));
        self.span = least.max(for_the_network).max(for_stalls).min(figures::LONGEST_PATIENCE);
        let least_timeout = (self.span / 4).min(figures::cautious_timeout(self.cycle));
        self.timeout = usual_answer.clamp(least_timeout, self.cycle);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::ms;

    /// After half a minute of scans, each answered as `took` says, or lost.
    fn learned(gateways: u32, mut took: impl FnMut() -> Option<u64>) -> Patience {
        let mut patience = Patience::new(ms(100), gateways);
        for cycle in 0..300 {
            let scanned = LocalTime::default() + ms(100 * cycle);
            patience.note_scan(scanned);
            if let Some(it) = took() {
                patience.note_answer(scanned + ms(it), scanned);
            }
        }
        patience
    }

    #[test]
    fn a_prompt_holder_gets_the_least_patience() {
        assert_eq!(learned(4, || Some(1)).with_siblings(), ms(30));
    }

    #[test]
    fn on_a_crowded_host_patience_is_far_beyond_any_wait_so_far() {
        for (seed, longest) in (0..50).zip([20, 40, 60, 90].into_iter().cycle()) {
            let mut dice = fastrand::Rng::with_seed(seed);
            let patience = learned(4, || Some(dice.u64(1..=longest)));
            assert!(patience.alone() > ms(longest) * 3 / 2, "{longest}: {patience:?}");
        }
    }

    #[test]
    fn a_holder_that_always_computes_for_long_gets_twice_that_time() {
        assert_eq!(learned(1, || Some(80)).with_siblings(), ms(160));
    }

    #[test]
    fn where_scans_are_lost_a_lone_gateway_waits_as_long_as_four_between_them() {
        let lossy = |gateways| {
            let mut scans = (0..5).cycle();
            learned(gateways, || (scans.next() != Some(0)).then_some(1)).with_siblings()
        };
        assert_eq!([1, 2, 4, 8].map(lossy), [120, 60, 30, 30].map(ms));
    }

    #[test]
    fn stalls_that_have_cost_holders_their_line_lengthen_patience_and_each_counts_once() {
        let mut patience = learned(4, || Some(1));
        let spans = [31, 32, 33].map(|second| {
            let woke = LocalTime::default() + Duration::from_secs(second);
            for ago in [70, 60, 45] {
                patience.note_present(woke, woke - ms(ago));
            }
            patience.alone()
        });
        assert!(spans[1] == ms(30) && spans[2] > ms(200), "{spans:?}");
    }
}
