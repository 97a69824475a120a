//! Whether the spare reaches more devices than the writer, and surely enough for a switch.
//!
//! Each gateway learns of a device in its own time, and only the writer tries its writes. So the spare also
//! seems to lead for a moment when a device comes back, and after each switch if one fails whoever writes.

use std::time::Duration;

use baton_lease::PairReport;
use baton_model::{LocalTime, Unreached};

/// A lead that is in doubt must last so long, and twice as long after each switch that did not help.
const PROOF: Duration = Duration::from_millis(500);
const MOST_DOUBLINGS: u32 = 10;
/// Doubt ends when there has been no lead for so long.
const SETTLED_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Reach {
    /// What the spare last said that it lacks.
    pub spares: Unreached,
    /// Since when the spare has led without a break.
    leads_since: Option<LocalTime>,
    doubted_until: Option<LocalTime>,
    /// How many switches there have been since the doubt began.
    switches: u32,
    /// When the present lead will have lasted long enough.
    pub proven_at: Option<LocalTime>,
}

impl Reach {
    pub fn compare(&mut self, now: LocalTime, writer: &PairReport, spare: &PairReport) {
        let has_gained = spare.unreached < std::mem::replace(&mut self.spares, spare.unreached);
        if spare.unreached >= writer.unreached {
            return self.lose_the_lead(now);
        }
        if has_gained || self.doubted_until.is_some() {
            self.doubted_until = Some(now + SETTLED_AFTER);
        }
        let needed = match self.doubted_until {
            Some(_) => PROOF * (1 << self.switches.saturating_sub(1).min(MOST_DOUBLINGS)),
            // A switch would cut the dose, so the writer gets the second try that a single gateway has.
            // One that works is quick, and a whole timeout more would leave the switch too little of its cycle.
            None if writer.is_dosing => Duration::from_millis(writer.write_ms.into()) / 2,
            None => Duration::ZERO,
        };
        self.proven_at = Some(*self.leads_since.get_or_insert(now) + needed);
    }

    pub fn lose_the_lead(&mut self, now: LocalTime) {
        (self.leads_since, self.proven_at) = (None, None);
        if self.doubted_until.take_if(|until| now >= *until).is_some() {
            self.switches = 0;
        }
    }

    /// The writer, which lacked these, becomes the spare.
    pub fn note_switch(&mut self, now: LocalTime, writers: Unreached) {
        if self.proven_at.is_some() {
            (self.switches, self.doubted_until) = (self.switches + 1, Some(now + SETTLED_AFTER));
        }
        (self.spares, self.leads_since, self.proven_at) = (writers, None, None);
    }

    pub fn is_in_doubt(&self) -> bool {
        self.doubted_until.is_some()
    }
}
