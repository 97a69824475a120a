//! For how long a voter leaves the line to the copy that it has promised an epoch.
//!
//! Too short a time, and each claimant is outbid before it can drive, for ever. So the time follows the
//! claimant's round trip to its voters, and doubles if claims are outbid all the same.

use std::time::Duration;

use baton_model::{Epoch, LocalTime, Stamp, Timing};

use super::detector::Detector;
use crate::figures;

#[derive(Clone, Copy, Debug)]
pub(super) struct Claimant {
    epoch: Epoch,
    claimed_at: LocalTime,
    /// When it last asked for anything in that epoch.
    heard_at: LocalTime,
    /// What it then said that its voters take to answer.
    round_trip: Duration,
    /// The newest lease that it has asked for, and when that first came.
    newest_request: Option<(Stamp, LocalTime)>,
    /// When a vote of ours first counts for it without a fence. It is set once that time is near.
    pub first_vote_counts_at: Option<LocalTime>,
    /// How many claims in a row were outbid before this one, each while its claimant was still at work.
    outbid: u32,
}

impl Claimant {
    /// The claimant of this epoch has been heard, and is the `last` one or replaces it.
    pub fn heard(
        last: Option<Self>,
        now: LocalTime,
        epoch: Epoch,
        round_trip: Duration,
        detector: &Detector,
        timing: &Timing,
    ) -> Self {
        if let Some(same) = last.filter(|last| last.epoch == epoch) {
            return Self { heard_at: now, round_trip, ..same };
        }
        let was_at_work =
            |last: &Self| last.epoch > detector.newest_obeyed() && last.is_at_work(now, timing);
        let outbid = last
            .filter(was_at_work)
            .map_or(0, |last| last.outbid + u32::from(last.epoch.owner() != epoch.owner()));
        Self {
            epoch,
            claimed_at: now,
            heard_at: now,
            round_trip,
            newest_request: None,
            first_vote_counts_at: None,
            outbid,
        }
    }

    pub fn note_request(&mut self, now: LocalTime, asked: Stamp) {
        if self.newest_request.is_none_or(|(newest, _)| newest.precedes(asked)) {
            self.newest_request = Some((asked, now));
        }
    }

    /// Whether no other copy should stand, or be backed.
    pub fn is_left_to_it(&self, now: LocalTime, detector: &Detector, timing: &Timing) -> bool {
        let longest = timing.lease * figures::TAKEOVER_LEASES;
        // Once our vote counts, we are not what it waits for. It may not be getting our answers at
        // all. Once one gateway obeys, another may still complain until its next scan.
        let could_begin =
            self.first_vote_counts_at.into_iter().chain(detector.obeyed_since(self.epoch));
        let has_time = match could_begin.min() {
            Some(at) => {
                let round_trip = self.round_trip.max(detector.response_timeout(now));
                let needs = timing.cycle + round_trip * figures::FIRST_COMMAND_TIMEOUTS;
                now - at < needs.saturating_mul(2u32.saturating_pow(self.outbid)).min(longest)
            }
            None => now - self.claimed_at < longest,
        };
        has_time && self.is_at_work(now, timing)
    }

    /// Whether it is heard from, and hears its voters. It has nothing new to say until they have answered.
    fn is_at_work(&self, now: LocalTime, timing: &Timing) -> bool {
        // A longer round trip is that of a queue, which may have gone. In one that stands, it repeats itself sooner.
        let round_trip = self.round_trip.min(figures::LONGEST_QUEUE);
        let answered_within = (round_trip * 3 / 2).min(timing.usable_lease());
        let is_alive =
            now - self.heard_at < figures::current_for(timing.cycle).max(answered_within);
        let longest = figures::longest_repetition(timing.cycle).max(timing.cycle + answered_within);
        is_alive && self.newest_request.is_none_or(|(_, at)| now - at < longest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::{A, B, at, epoch, line, ms};

    #[test]
    fn a_silent_claimant_is_given_its_round_trip_but_not_that_of_a_deep_queue() {
        let (line, start) = (line(), at(1_000).local);
        let detector = Detector::new(&line, A);
        let left_for = |round_trip_ms| {
            let claimant = Claimant::heard(
                None,
                start,
                epoch(2, B),
                ms(round_trip_ms),
                &detector,
                &line.timing,
            );
            (0..).find(|&it| !claimant.is_left_to_it(start + ms(it), &detector, &line.timing))
        };
        assert_eq!([1, 400, 1_260].map(left_for), [300, 600, 750].map(Some));
    }
}
