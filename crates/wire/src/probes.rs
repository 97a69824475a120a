//! Finds out that a peer's port is blocked, or loses long datagrams as one with a wrong MTU does, before it is needed.
//!
//! One datagram of full length and its answer prove all of that, both ways and on both networks. Only when the answer
//! fails to come do short probes follow, to tell a blocked port from a narrow one. These verdicts are for people, who
//! must not be alarmed in vain, so they outlast any burst of loss.

use std::time::Duration;

use baton_model::LocalTime;

/// How often a sound port is tried. Each try wakes both ends, for 60 lines.
pub const PROBE_EVERY: Duration = Duration::from_secs(4);
/// At a quiet port a probe lies unread for up to three cycles, and its answer for a tick.
const MISSED_AFTER: Duration = Duration::from_millis(800);
/// The port is then tried this often, or at the caller's next turn...
const TRY_AGAIN: Duration = Duration::from_millis(80);
/// ...and this often once there is a verdict, so that a repair soon ends the alarm.
const TRY_FOR_REPAIR: Duration = Duration::from_millis(800);
/// A network that loses a quarter of its round trips loses so many in a row once in 16 million times.
const LOST_IN_A_ROW: u8 = 12;

/// A question that only asks to be sent back, or that answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Probe {
    pub is_answer: bool,
    pub is_full: bool,
}

impl Probe {
    pub const SHORT: Self = Self { is_answer: false, is_full: false };
    pub const FULL: Self = Self { is_answer: false, is_full: true };
}

/// What is wrong with the way to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// No probe of one of its ports is answered.
    Blocked,
    /// Only the short ones are.
    Narrow,
}

/// The trial of one port of one peer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Trial {
    /// Its next turn. Trials that fell into step, as after an outage, would make a burst for ever.
    turn: LocalTime,
    /// Present from a turn until a full probe is answered.
    doubt: Option<Doubt>,
}

#[derive(Clone, Copy, Debug)]
struct Doubt {
    next_try: LocalTime,
    /// The tries since the last answer of any length.
    unanswered: u8,
    /// The full probes that a short one has overtaken. So a dead peer is not blamed for them, and none is repeated
    /// while it waits in a queue.
    overtaken: u8,
}

impl Trial {
    pub fn new(first_turn: LocalTime) -> Self {
        Self { turn: first_turn, doubt: None }
    }

    /// The probes to send now, in this order.
    pub fn poll(&mut self, now: LocalTime) -> &'static [Probe] {
        if now < self.due() {
            return &[];
        }
        let pause = if self.obstacle().is_some() { TRY_FOR_REPAIR } else { TRY_AGAIN };
        let Some(doubt) = &mut self.doubt else {
            self.doubt = Some(Doubt { next_try: now + MISSED_AFTER, unanswered: 1, overtaken: 0 });
            return &[Probe::FULL];
        };
        let was_answered = doubt.unanswered == 0;
        (doubt.next_try, doubt.unanswered) = (now + pause, doubt.unanswered.saturating_add(1));
        if was_answered { &[Probe::FULL, Probe::SHORT] } else { &[Probe::SHORT] }
    }

    fn due(&self) -> LocalTime {
        self.doubt.map_or(self.turn, |doubt| doubt.next_try)
    }

    pub fn note_answer(&mut self, now: LocalTime, is_full: bool) {
        let Some(doubt) = &mut self.doubt else { return };
        if is_full {
            let turns = (now - self.turn).div_duration_f64(PROBE_EVERY) as u32 + 1;
            *self = Self::new(self.turn + PROBE_EVERY * turns);
        } else if std::mem::take(&mut doubt.unanswered) > 0 {
            doubt.overtaken = doubt.overtaken.saturating_add(1);
        }
    }

    /// The peer has started again, so what its last life failed to answer counts no longer.
    pub fn forget(&mut self) {
        if let Some(doubt) = &mut self.doubt {
            *doubt = Doubt { next_try: LocalTime::default(), unanswered: 0, overtaken: 0 };
        }
    }

    pub fn obstacle(&self) -> Option<Obstacle> {
        let doubt = self.doubt?;
        if doubt.unanswered > LOST_IN_A_ROW {
            Some(Obstacle::Blocked)
        } else if doubt.overtaken >= LOST_IN_A_ROW {
            Some(Obstacle::Narrow)
        } else {
            None
        }
    }
}
