//! Tells a queue from distance, for traffic that must leave the network to the leases.
//!
//! A deep queue loses nothing, so only delay shows it. But distance delays too. As in LEDBAT++, a sender
//! takes any new delay for a queue and falls nearly silent. What is then still left of it is distance.

use std::time::Duration;

use baton_model::LocalTime;

/// A line takes up to this long on a link that only just carries it, since each cycle is a burst.
const USUAL: Duration = Duration::from_millis(100);

/// So much more than is usual, or than the distance, is a queue, until half of that has gone.
const QUEUED: Duration = Duration::from_millis(100);

/// A queue that is spared drains by at least so much, in so long.
const DRAINS: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(700));

/// What the round trips of one path say.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueueWatch {
    distance: Duration,
    /// While a queue stands: the round trip when it last fell, and when that was.
    fell: Option<(Duration, LocalTime)>,
}

impl QueueWatch {
    /// The round trip beyond which a queue stands.
    pub fn limit(self) -> Duration {
        let margin = if self.has_queue() { QUEUED / 2 } else { QUEUED };
        self.distance.max(USUAL) + margin
    }

    /// Whether to fall nearly silent.
    pub fn has_queue(self) -> bool {
        self.fell.is_some()
    }

    /// Takes a round trip.
    pub fn note(&mut self, now: LocalTime, round_trip: Duration) {
        self.distance = self.distance.min(round_trip);
        let (least_fall, within) = DRAINS;
        self.fell = match self.fell {
            _ if round_trip <= self.limit() => None,
            Some((lowest, at)) if round_trip + least_fall > lowest => {
                let is_distance = now - at >= within;
                self.distance = if is_distance { lowest } else { self.distance };
                (!is_distance).then_some((lowest, at))
            }
            _ => Some((round_trip, now)),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a queue stands after each of these round trips, which come 100 ms apart.
    fn watch(millis: impl IntoIterator<Item = u64>) -> Vec<bool> {
        let (mut watch, mut now) = (QueueWatch::default(), LocalTime::default());
        let note = |round_trip| {
            now = now + Duration::from_millis(100);
            watch.note(now, Duration::from_millis(round_trip));
            watch.has_queue()
        };
        millis.into_iter().map(note).collect()
    }

    #[test]
    fn a_queue_stands_for_as_long_as_it_drains() {
        assert!(watch((160..=460).rev().step_by(15)).iter().all(|&stands| stands));
        assert_eq!(watch([190, 210, 160, 150]), [false, true, true, false]);
    }

    #[test]
    fn a_delay_that_silence_does_not_shorten_is_distance_until_it_is_gone() {
        let seen = watch([300; 9].into_iter().chain([390, 410, 1, 300]));
        assert_eq!(seen[6..], [true, false, false, false, true, false, true]);
    }
}
