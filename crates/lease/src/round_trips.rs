//! How long a copy's questions take to be answered, which tells it when a queue stands.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{LocalTime, NodeId, Timing};

use crate::figures;

#[derive(Debug, Default)]
pub(crate) struct RoundTrips {
    answers: BTreeMap<NodeId, Answers>,
    /// When the first probe left, of those since the last answer from anybody.
    probed_at: Option<LocalTime>,
    /// What the gateways have told a holder of its commands. Only they see whether any is lost.
    pub in_flight_for: Duration,
}

/// When a node last answered, and what its last two answers took. One alone may have waited for a repeat.
#[derive(Clone, Copy, Debug)]
struct Answers {
    at: LocalTime,
    took: [Duration; 2],
}

impl RoundTrips {
    pub fn note_probe(&mut self, now: LocalTime) {
        self.probed_at.get_or_insert(now);
    }

    /// A gateway has restarted, so it was no queue that kept its answers away.
    pub fn forget_probes(&mut self) {
        self.probed_at = None;
    }

    pub fn note_answer(&mut self, now: LocalTime, from: NodeId, took: Duration) {
        let before = self.answers.get(&from).map_or(took, |answers| answers.took[0]);
        self.answers.insert(from, Answers { at: now, took: [took, before] });
        self.probed_at = None;
    }

    /// For how long an answer may be held up by a queue that the gateways' response timeouts do not allow
    /// for. They allow for a cycle at most, and for next to nothing on a network that they find quiet.
    pub fn queued(&self, now: LocalTime, is_quiet: bool, timing: &Timing) -> Duration {
        let round_trip = self.shortest(now, timing);
        let is_queued = is_quiet || round_trip >= timing.cycle * figures::QUEUED_CYCLES;
        if is_queued {
            round_trip.min(timing.cycle * figures::LONGEST_QUEUED_CYCLES)
        } else {
            Duration::ZERO
        }
    }

    /// How long a question must wait to be repeated. When nothing at all answers on a quiet network, a
    /// queue is forming, and the wait doubles up to a cycle.
    pub fn least_retry(&self, now: LocalTime, is_quiet: bool, timing: &Timing) -> Duration {
        let unanswered = self.probed_at.filter(|_| is_quiet).map(|at| (now - at).min(timing.cycle));
        let in_flight_for = self.in_flight_for.min(timing.cycle * figures::QUEUED_CYCLES);
        self.queued(now, is_quiet, timing).max(unanswered.unwrap_or_default()).max(in_flight_for)
    }

    /// The same on a network that loses nothing, where whatever is unanswered is probably in a queue.
    pub fn least_lossless_retry(&self, now: LocalTime, timing: &Timing) -> Duration {
        let cycle = figures::detection_cycle(timing.cycle);
        let unanswered = self.probed_at.map(|at| (now - at).min(cycle * figures::QUEUED_CYCLES));
        let round_trip =
            Some(self.shortest(now, timing).min(cycle * figures::LONGEST_QUEUED_CYCLES));
        let queued = round_trip.filter(|&it| it >= cycle.mul_f64(figures::LOSSLESS_QUEUED_CYCLES));
        queued.max(unanswered).unwrap_or_default()
    }

    /// The shortest to the nodes that have answered last, since one slow link is no queue.
    pub fn shortest(&self, now: LocalTime, timing: &Timing) -> Duration {
        let mut lately: Vec<_> =
            self.answers.values().filter(|it| now - it.at < timing.lease).collect();
        lately.sort_by_key(|answers| now - answers.at);
        let last = lately.into_iter().take(figures::TIMED_NODES);
        last.flat_map(|answers| answers.took).min().unwrap_or_default()
    }
}
