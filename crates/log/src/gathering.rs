//! On a busy host, writes that may wait share one round of messages and syncs in each cycle.
//!
//! The *beat* falls on each whole cycle of the log's clock, or on every other where cores are short. A copy proposes such a
//! write at once, without waking the leader, which keeps it until the beat. It bears the sequence number that its
//! copy had seen before, so it grows no younger meanwhile.
//!
//! See `journal/decisions/writes-keep-a-beat.md`.

use std::ops::RangeInclusive;
use std::time::Duration;

use baton_model::LocalTime;

use crate::node::CYCLE;
use crate::timer::Timer;
use crate::writes::Moment;

const SECOND: Duration = Duration::from_secs(1);

/// Commits a second. Fewer would hardly meet, and more share their syncs without waiting.
const RATES: RangeInclusive<u64> = 20..=2_000;

/// From this rate on, the writes of a round cost more than the round, and a longer wait only takes more connections.
const BRISK: u64 = 200;

/// Clients that write only just after a beat, for so many, are waiting for their last answers. To keep them
/// for the next would save nothing, and hold each to one write a cycle.
const PROMPT_BEATS: u32 = 5;
const JUST_AFTER: Duration = Duration::from_millis(40);
/// Such clients are then served at once for this long.
const RESPITE: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default)]
pub(crate) struct Gathering {
    pub is_host_busy: bool,
    pub is_short_of_cores: bool,
    /// The last commit when the present count began, and the time.
    count_from: (u64, LocalTime),
    rate: u64,
    /// Until then we keep the beat for our followers' sake.
    asked_until: LocalTime,
    beat: Option<LocalTime>,
    /// How many beats in a row have had only prompt writes, and the beat that follows the last.
    prompt: (u32, LocalTime),
    respite_until: LocalTime,
}

impl Gathering {
    /// The next, while one is kept.
    pub fn beat(&self) -> Option<LocalTime> {
        self.beat
    }

    fn period(&self) -> Duration {
        if self.is_short_of_cores && self.rate < BRISK { CYCLE * 2 } else { CYCLE }
    }

    fn is_worthwhile(&self, now: LocalTime) -> bool {
        self.is_host_busy && RATES.contains(&self.rate) && now >= self.respite_until
    }

    /// If a write that has just come, and may wait, is to wait for the beat: the longest that this can take.
    pub fn keeps_write(&mut self, now: LocalTime) -> Option<Duration> {
        let beat = self.beat?;
        if beat - now < self.period() - JUST_AFTER {
            self.prompt = (0, beat);
        } else if self.prompt.1 != beat {
            self.prompt = (self.prompt.0 + 1, beat);
        }
        if self.prompt.0 > PROMPT_BEATS {
            (self.prompt.0, self.respite_until) = (0, now + RESPITE);
        }
        self.is_worthwhile(now).then_some(self.period() + CYCLE / 2)
    }

    /// The same at the leader, for those that a follower has sent ahead of the beat.
    pub fn keeps_forwarded(&mut self, now: LocalTime) -> bool {
        self.asked_until = now + SECOND;
        self.beat.is_some()
    }

    /// Returns whether all that was kept goes now. `leader` is its last word.
    pub fn advance(&mut self, timer: &Timer, committed: u64, leader: Option<Moment>) -> bool {
        let now = timer.now.local;
        let counted_for = now - self.count_from.1;
        if counted_for >= SECOND {
            let commits = committed.saturating_sub(self.count_from.0);
            self.rate = (commits as f64 / counted_for.as_secs_f64()) as u64;
            self.count_from = (committed, now);
        }
        if leader.is_some() && self.beat.is_some_and(|beat| !timer.has_come(beat)) {
            return false;
        }
        self.beat = None;
        if let Some(moment) = leader
            && (self.is_worthwhile(now) || now < self.asked_until)
        {
            let beat = next_beat(now, moment, self.period());
            timer.has_come(beat);
            self.beat = Some(beat);
        }
        true
    }
}

/// It is at least half a cycle away, so that a beat which came a little early is not kept twice.
fn next_beat(now: LocalTime, moment: Moment, period: Duration) -> LocalTime {
    let soonest = now + CYCLE / 2;
    let log_time = Duration::from_millis(moment.time) + (soonest - moment.heard_at);
    let past_a_beat = Duration::from_nanos((log_time.as_nanos() % period.as_nanos()) as u64);
    soonest + (period - past_a_beat)
}
