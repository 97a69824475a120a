//! The holder's link to one gateway of a pair. Commands, and some heartbeats, are questions that it must answer.
//!
//! Nothing here bears on safety: it decides how soon a pair switches, and whether it does so needlessly.

use std::time::Duration;

use baton_lease::Report;
use baton_model::{LocalTime, Stamp, Timing};
use baton_wire::{HEARTBEAT, Health, LEAST_PATIENCE, LEAST_TIMEOUT, MOST_PATIENCE, PeerLink};

use crate::clock_bound::ClockBound;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A command has two of its link's timeouts to arrive, but at least and at most so long. All of it is added
/// to the gap if the writer then dies.
const ALLOWANCE: (Duration, Duration) = (ms(20), ms(500));
/// A question is repeated no sooner than the first, or on a network that loses, no later than the second.
const REPEATS: (Duration, Duration) = (ms(10), ms(50));
/// One that is down is asked no more often than it would be commanded. It speaks by itself when it is back.
const REPEAT_WHEN_DOWN: Duration = ms(100);
/// A link that has been late for so long is asked again only when it speaks.
const GIVEN_UP_AFTER: Duration = MOST_PATIENCE.saturating_mul(3);
/// A new holder has yet to time its links, but the gateways have timed the network. Where that is not quiet,
/// the link's timeout and its patience are at least so many of theirs.
const TIMEOUTS: (u32, u32) = (2, 8);
/// A writer that has given so many answers in a row within that time is given up after half of the least patience.
/// So a host that ever keeps it waiting has the whole, and one that never does gets a shorter gap.
const PUNCTUAL: (u32, Duration) = (100, ms(15));

#[derive(Debug, Default)]
pub(super) struct Watch {
    link: PeerLink,
    asked_at: LocalTime,
    /// The same without repeated commands, which say nothing of when its next scan is due.
    asked_afresh_at: LocalTime,
    /// The gateway's own timeout, unless its network is quiet.
    slowness: Duration,
    /// The stamp of its newest receipt, and when we sent what that answered.
    last_receipt: Option<(Stamp, LocalTime)>,
    /// What that took.
    pub last_round_trip: Duration,
    /// When it last answered after it had been down on a quiet network.
    back_at: LocalTime,
    /// How many of a writer's last answers have been [`PUNCTUAL`].
    punctual_answers: u32,
    /// Whether a needless switch would cut a dose, or have to pass on a device's only connection.
    is_dear_to_replace: bool,
    /// Whether its spare has been called. It must then have every chance, since the whole network may just have come back.
    pub is_about_to_be_replaced: bool,
}

impl Watch {
    pub fn ask(&mut self, now: LocalTime) {
        self.asked_afresh_at = now;
        self.ask_again(now);
    }

    pub fn ask_again(&mut self, now: LocalTime) {
        self.link.note_question(now);
        self.asked_at = now;
    }

    pub fn forget_questions(&mut self) {
        self.link.forget_questions();
    }

    pub fn hear_report(&mut self, report: &Report, timing: &Timing) {
        let is_quiet = report.is_quiet(timing.cycle);
        self.slowness = if is_quiet { Duration::ZERO } else { report.response_timeout };
    }

    /// Says whether it is the writer, and whether it would be dear to replace.
    pub fn note_role(&mut self, is_writer: bool, is_dear_to_replace: bool) {
        self.is_dear_to_replace = is_dear_to_replace;
        if !is_writer {
            self.punctual_answers = 0;
        }
    }

    pub fn hear_receipt(&mut self, now: LocalTime, sent: LocalTime, stamp: Stamp) {
        let is_punctual = self.lateness(now).max(now - sent) <= PUNCTUAL.1;
        self.punctual_answers =
            if is_punctual { self.punctual_answers.saturating_add(1) } else { 0 };
        if self.last_receipt.is_none_or(|(_, last)| last < sent) {
            (self.last_receipt, self.last_round_trip) = (Some((stamp, sent)), now - sent);
        }
        // A gateway that wakes answers all that has waited in its socket, which would pass for a slow network.
        // If the next answers are late too, it is one.
        let was_down = self.health(now) == Health::Down
            && self.slowness.is_zero()
            && self.has_answered_since(self.back_at);
        if sent >= self.back_at && !was_down {
            self.link.note_answer(now, sent);
        }
        if was_down {
            self.back_at = now;
            self.link.forget_questions();
        }
    }

    pub fn last_receipt(&self) -> Option<(Stamp, LocalTime)> {
        self.last_receipt
    }

    /// The earliest that the gateway can have issued a stamp.
    pub fn earliest(&self, stamp: Stamp, timing: &Timing) -> Option<LocalTime> {
        let (known, earliest) = self.last_receipt?;
        ClockBound::new(known, earliest).earliest(stamp, timing)
    }

    pub fn late_since(&self) -> Option<LocalTime> {
        self.link.late_since()
    }

    pub fn has_answered_since(&self, time: LocalTime) -> bool {
        self.link.answered() >= Some(time)
    }

    pub fn patience(&self, now: LocalTime) -> Duration {
        let whole = self.whole_patience(now);
        let may_hurry = self.punctual_answers >= PUNCTUAL.0 && !self.is_dear_to_replace;
        if may_hurry && whole == LEAST_PATIENCE { whole / 2 } else { whole }
    }

    fn whole_patience(&self, now: LocalTime) -> Duration {
        self.link.patience(now).max(self.slowness * TIMEOUTS.1).min(MOST_PATIENCE)
    }

    /// For how long a gateway may answer short questions, though its scans or its commands are lost.
    pub fn longest_in_vain(&self, now: LocalTime, timing: &Timing) -> Duration {
        (timing.max_input_age + self.whole_patience(now) * 2).min(timing.lease)
    }

    pub fn health(&self, now: LocalTime) -> Health {
        Health::of(self.lateness(now), self.patience(now))
    }

    /// How long a command may take to arrive. On a bad network, haste is worth its lost commands only if the
    /// writer `has_spare`. On a quiet one it costs nothing, and the spare may be back at any moment.
    pub fn allowance(&self, has_spare: bool) -> Duration {
        let (least, most) = ALLOWANCE;
        if has_spare || self.slowness.is_zero() {
            (self.timeout() * 2).clamp(least, most)
        } else {
            most
        }
    }

    /// When a writer that has been asked nothing has missed a scan.
    pub fn idle_at(&self, timing: &Timing) -> LocalTime {
        self.asked_afresh_at + timing.cycle.min(HEARTBEAT) + self.timeout().min(timing.cycle / 4)
    }

    pub fn is_idle(&self, now: LocalTime, timing: &Timing) -> bool {
        now >= self.idle_at(timing)
    }

    /// A spare's link is timed now and then, so that its first permits fit it.
    pub fn wants_timing(&self, now: LocalTime) -> bool {
        self.late_since().is_some() || now - self.asked_at >= HEARTBEAT * 2
    }

    /// Whether to ask now: an answer is overdue, or something `is_wanted` that the last one did not bring.
    pub fn is_due(&self, now: LocalTime, is_wanted: bool, is_lossy: bool) -> bool {
        let lateness = self.lateness(now);
        let is_first = is_wanted && self.late_since().is_none() && now - self.asked_at >= REPEATS.0;
        is_first
            || (is_wanted || lateness >= self.timeout())
                && lateness < GIVEN_UP_AFTER
                && now >= self.repeats_at(is_lossy)
    }

    pub fn repeats_at(&self, is_lossy: bool) -> LocalTime {
        if self.health(self.asked_at) == Health::Down && !is_lossy && !self.is_about_to_be_replaced
        {
            return self.asked_at + self.timeout().max(REPEAT_WHEN_DOWN);
        }
        let is_lossy = is_lossy || self.link.is_lossy(self.asked_at);
        let (least, most) =
            if is_lossy { (LEAST_TIMEOUT, REPEATS.1) } else { (REPEATS.0, MOST_PATIENCE) };
        self.asked_at + self.timeout().clamp(least, most)
    }

    /// While an answer is owed: when to repeat the question, or to judge the link again.
    pub fn next_look(&self, now: LocalTime, is_lossy: bool) -> Option<LocalTime> {
        let since = self.late_since().filter(|&since| now - since < GIVEN_UP_AFTER)?;
        let patience = self.patience(now);
        let repeat = self.repeats_at(is_lossy).max(since + self.timeout());
        [repeat, since + patience / 2, since + patience].into_iter().filter(|&it| it > now).min()
    }

    pub fn lateness(&self, now: LocalTime) -> Duration {
        self.late_since().map(|since| now - since).unwrap_or_default()
    }

    fn timeout(&self) -> Duration {
        self.link.timeout().max(self.slowness * TIMEOUTS.0)
    }
}
