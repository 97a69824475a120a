//! Measures whether the network is so narrow that the line's own repeats could fill it.
//!
//! Round trips cannot tell: distance, jitter and a busy host all lengthen them, and a queue shows only once it is
//! too late. But only a narrow link takes longer over a long datagram than over a short one, every time. So each
//! heartbeat of full size goes between two short ones. There its answer comes well after the first, and just before the last.

use std::time::Duration;

use baton_model::LocalTime;

/// What a full datagram and its answer take at about 6 Mbit/s, which is three times a full line's need.
const NARROW: Duration = Duration::from_millis(3);
/// The last answer follows at least so many times as closely. Jitter does that in one trial of twenty...
const CLOSER: u32 = 3;
/// ...so it takes this many.
const TO_BE_SURE: u8 = 3;
/// A stall can bunch the answers, so one trial against takes off only this much of the most that may be had.
const AGAINST: u8 = 2;
const MOST: u8 = TO_BE_SURE + AGAINST;

/// Until it is clear, so many trials come this far apart. A starting copy has finished before it votes.
const MOST_HURRIED: u8 = 6;
const HURRIED_APART: Duration = Duration::from_millis(100);
/// But once one has looked narrow, the next does not join a queue that makes a round trip this long.
const QUEUED: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Width {
    score: u8,
    /// How often in a row it has been found wide, though it was not quick.
    slow_but_wide: u8,
    /// Whether the last trial was over sooner than any on a narrow link, and no answer since has taken that long.
    is_quick: bool,
    /// Whether one has since, and no trial has ended yet.
    has_slowed: bool,
    /// Whether the others have yet to be told that it is narrow.
    has_news: bool,
    /// How many trials have been hurried since it was last clear, and when the next may be.
    hurried: (u8, LocalTime),
    measured: Option<bool>,
    /// What another node has last said that it measured.
    heard: Option<bool>,
}

impl Width {
    /// Takes the times at which the answers of a trial came. The first is missing if it was lost or overtaken.
    pub fn note_trial(
        &mut self,
        took: Duration,
        first: Option<LocalTime>,
        full: LocalTime,
        last: LocalTime,
    ) {
        self.is_quick = took < NARROW;
        let spread = first.map(|first| full - first).unwrap_or_default();
        self.note(spread >= NARROW.max((last - full) * CLOSER));
    }

    /// One trial has looked narrow, or has not.
    pub fn note(&mut self, is_narrow: bool) {
        self.score =
            if is_narrow { MOST.min(self.score + 1) } else { self.score.saturating_sub(AGAINST) };
        self.has_slowed = false;
        if !self.is_in_doubt() {
            self.has_news = self.score > 0 && !self.is_narrow();
            (self.measured, self.hurried.0) = (Some(self.score > 0), 0);
            let may_jitter = self.score == 0 && !self.is_quick;
            self.slow_but_wide = if may_jitter { self.slow_but_wide.saturating_add(1) } else { 0 };
        }
    }

    /// Any answer has taken so long. If the link has just narrowed, its next turn would be too late to find out.
    pub fn note_round_trip(&mut self, round_trip: Duration) {
        self.has_slowed |= round_trip >= NARROW && std::mem::take(&mut self.is_quick);
    }

    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// Whether to make a trial now, out of turn, if the last answer took so long. It is then taken as made.
    pub fn hurries(&mut self, now: LocalTime, round_trip: Duration) -> bool {
        let (count, due) = self.hurried;
        let is_wanted = match self.is_in_doubt() {
            true => round_trip < QUEUED,
            false => self.measured.is_none() || self.has_slowed,
        };
        let is_due = is_wanted && !self.is_narrow() && count < MOST_HURRIED && now >= due;
        self.hurried = if is_due { (count + 1, now + HURRIED_APART) } else { self.hurried };
        is_due
    }

    /// Jitter that lasts would pass any few trials in the end, so a link that may have it must pass more.
    fn is_in_doubt(self) -> bool {
        let needed = if self.slow_but_wide >= TO_BE_SURE { MOST } else { TO_BE_SURE };
        (1..needed).contains(&self.score)
    }

    /// Only this is passed on, or a rumour could outlive the link.
    pub fn measured(self) -> Option<bool> {
        self.measured
    }

    pub fn hear(&mut self, is_narrow: Option<bool>) {
        self.heard = is_narrow.or(self.heard);
    }

    pub fn is_narrow(self) -> bool {
        self.measured.max(self.heard).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many trials must look narrow, after ten that took so long and did not.
    fn trials_needed_after(took_ms: u64) -> Option<u8> {
        let (mut width, at) = (Width::default(), LocalTime::default());
        for _ in 0..10 {
            width.note_trial(Duration::from_millis(took_ms), Some(at), at, at);
        }
        (1..10).find(|_| {
            width.note(true);
            width.is_narrow()
        })
    }

    #[test]
    fn a_link_that_has_long_been_slow_but_wide_must_pass_more_trials_to_count_as_narrow() {
        assert_eq!([1, 20].map(trials_needed_after), [Some(3), Some(5)]);
    }
}
