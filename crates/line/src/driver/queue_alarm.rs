//! Tells the point plane when the leases meet a queue, or a takeover begins.
//!
//! Its own heartbeats show one most of a second later, by when its repeats have doubled it.

use std::time::Duration;

use baton_model::LocalTime;
use baton_points::Request;
use baton_wire::QueueWatch;

/// The point plane believes it for a few ticks, so it is said again this often.
const REPEAT_AFTER: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(super) struct QueueAlarm {
    watch: QueueWatch,
    told_at: LocalTime,
}

impl QueueAlarm {
    /// Takes the lease plane's round trip, and returns what to tell, if anything. On a network that `is_lossy`
    /// a repeat may save time, so nothing is told. It is still watched, or its distance would seem a queue afterwards.
    pub fn look(
        &mut self,
        now: LocalTime,
        round_trip: Duration,
        is_lossy: bool,
        has_missed_output: bool,
    ) -> Option<Request> {
        self.watch.note(now, round_trip);
        ((self.watch.has_queue() || has_missed_output)
            && !is_lossy
            && now - self.told_at >= REPEAT_AFTER)
            .then(|| {
                self.told_at = now;
                Request::MakeRoom
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_round_trip_is_not_taken_for_a_queue_when_a_spell_of_loss_ends() {
        let mut alarm = QueueAlarm::default();
        for tenths in 0..100 {
            let now = LocalTime::default() + Duration::from_millis(100) * tenths;
            assert_eq!(alarm.look(now, Duration::from_millis(340), tenths < 50, false), None);
        }
    }
}
