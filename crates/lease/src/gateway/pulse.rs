//! The failure detector. A gateway knows exactly when its command is late, so it asks again, and
//! each repeat is both a second chance for the holder and a complaint to the other copies.

use std::time::Duration;

use baton_model::LocalTime;
use baton_wire::{Latenesses, PeerLink};

use crate::Complaint;
use crate::figures;

#[derive(Debug)]
pub(crate) struct Pulse {
    cycle: Duration,
    /// The link to whichever copy holds the line.
    link: PeerLink,
    /// How long its answers have taken, losses apart, and how many there have been.
    latenesses: Latenesses,
    answers: u32,
    timeout: Duration,
    is_lossy: bool,

    /// When to ask again, while a command is owed.
    next_repeat: Option<LocalTime>,
    repeats: u32,
    /// The time that those have spanned.
    repeated_for: Duration,
    quick_nudges_left: u32,
    /// How often the scan or its successors have gone out in this outage, and when one last did.
    asked: u32,
    sent_at: LocalTime,
    outage: u16,
    complaining: bool,
    has_had_second_chance: bool,
}

impl Pulse {
    pub fn new(cycle: Duration) -> Self {
        Self {
            cycle: figures::detection_cycle(cycle),
            link: PeerLink::default(),
            latenesses: Latenesses::default(),
            answers: 0,
            timeout: figures::cautious_timeout(cycle),
            is_lossy: false,
            next_repeat: None,
            repeats: 0,
            repeated_for: Duration::ZERO,
            quick_nudges_left: 0,
            asked: 0,
            sent_at: LocalTime::default(),
            outage: 0,
            complaining: false,
            has_had_second_chance: false,
        }
    }

    /// How long to wait for a command. It follows the network, so a slow one is not a failure.
    pub fn response_timeout(&self) -> Duration {
        self.timeout
    }

    fn is_quiet(&self) -> bool {
        figures::is_quiet(self.timeout, self.cycle)
    }

    /// Whether an answer that is not there at once has probably been lost.
    pub fn is_quick_and_lossy(&self) -> bool {
        self.is_quiet() && self.is_lossy
    }

    /// Whether nothing is awaited, on a network that answers at once.
    pub fn is_calm(&self) -> bool {
        self.is_quiet() && !self.complaining && self.next_repeat.is_none()
    }

    /// Another gateway may be more cautious, and the copies go by that one. So the repeats slow down, but
    /// never so much that the last of its four timeouts would pass unnoticed.
    fn until_next_repeat(&self) -> Duration {
        let slowed = self.repeated_for / figures::QUIET_TIMEOUTS;
        self.timeout.max(slowed.min(figures::cautious_timeout(self.cycle)))
    }

    pub fn complaint(&self) -> Option<Complaint> {
        self.complaining.then_some(Complaint { outage: self.outage, number: self.asked })
    }

    pub fn next_repeat(&self) -> Option<LocalTime> {
        let has_more = match self.is_quiet() && !self.is_lossy {
            true => {
                let slowest = self.timeout.max(figures::cautious_timeout(self.cycle));
                self.repeated_for < slowest * figures::QUIET_TIMEOUTS
            }
            false => self.repeats < figures::MOST_REPEATS,
        };
        self.next_repeat.filter(|_| has_more)
    }

    /// A scan goes out.
    pub fn scanned(&mut self, now: LocalTime, lease_is_failing: bool) {
        self.complaining |= lease_is_failing || self.next_repeat.is_some();
        self.ask(now);
    }

    fn ask(&mut self, now: LocalTime) {
        self.link.note_question(now);
        self.next_repeat = Some(now + self.until_next_repeat());
        (self.asked, self.sent_at) = (self.asked.wrapping_add(self.complaining.into()), now);
    }

    /// Whether to send the scan again now.
    pub fn repeats(&mut self, now: LocalTime) -> bool {
        let due = self.next_repeat().is_some_and(|at| now >= at);
        if due {
            (self.repeats, self.complaining) = (self.repeats + 1, true);
            self.repeated_for += self.until_next_repeat();
            self.ask(now);
        }
        due
    }

    /// When to ask the holder again, without counting that against it.
    pub fn next_nudge(&self) -> Option<LocalTime> {
        if self.is_quick_and_lossy() {
            let wait = (self.link.latest_round_trip() * 2).max(figures::QUICKEST);
            return self.next_repeat.and((self.quick_nudges_left > 0).then(|| self.sent_at + wait));
        }
        let is_due = self.complaining
            && self.asked >= figures::NUDGE_AFTER_TRIES
            && self.repeats < figures::MOST_REPEATS
            && figures::is_slow(self.response_timeout(), self.cycle);
        is_due.then(|| self.sent_at + self.cycle / figures::NUDGES_PER_CYCLE)
    }

    /// Whether to ask the holder alone now.
    pub fn nudges(&mut self, now: LocalTime) -> bool {
        let due = self.next_nudge().is_some_and(|at| now >= at);
        if due {
            self.sent_at = now;
        }
        if due && self.is_quick_and_lossy() {
            self.link.note_question(now);
            self.quick_nudges_left -= 1;
        }
        due
    }

    /// Whether the siblings should hear of this repeat: the first that this network does not explain. On a quiet
    /// one they hear again, ever more seldom, since the holder may lose its gateways one by one.
    pub fn is_surprised(&self) -> bool {
        match self.is_quiet() && !self.is_lossy {
            true => self.repeats.is_power_of_two(),
            false => self.repeats == 2,
        }
    }

    /// The holder has been asked something other than a scan. If no answer [relieves](Self::relieve) us, we complain.
    pub fn expect_answer(&mut self, now: LocalTime) {
        self.next_repeat.get_or_insert(now + self.timeout);
        self.sent_at = now;
    }

    /// A sibling's command is late. If ours came, the holder may have died just after sending it,
    /// and we would not notice for a whole cycle unless we asked again.
    pub fn doubt(&mut self, now: LocalTime) {
        self.next_repeat.get_or_insert(now);
    }

    /// Learns from a command that answers the sending of that time.
    pub fn measure(&mut self, now: LocalTime, sent: LocalTime) {
        if self.link.answered() >= Some(sent) {
            return;
        }
        self.link.note_answer(now, sent);
        self.latenesses.note(now, now - sent);
        self.answers = self.answers.saturating_add(1);
        let least =
            figures::least_timeout(self.latenesses.usual_worst(now), self.answers, self.cycle);
        self.is_lossy = self.link.is_lossy(now);
        let least =
            if self.is_lossy { least.max(figures::lossy_timeout(self.cycle)) } else { least };
        self.timeout = self.link.usual_answer().unwrap_or_default().clamp(least, self.cycle);
    }

    /// The holder has shown itself in good order. Returns whether the others have heard enough
    /// complaints to need telling.
    pub fn relieve(&mut self, command_is_owed: bool) -> bool {
        let alarmed = self.repeats > 1;
        if self.complaining {
            self.outage = self.outage.wrapping_add(1);
        }
        (self.complaining, self.repeats, self.asked) = (false, 0, 0);
        self.has_had_second_chance = false;
        self.restore_repeats();
        if !command_is_owed {
            self.next_repeat = None;
            self.link.forget_questions();
        }
        alarmed
    }

    /// Begins the complaints and the repeats afresh, but only once in an outage. Returns whether it did.
    pub fn give_second_chance(&mut self) -> bool {
        let is_due = !self.has_had_second_chance;
        if is_due {
            self.fenced();
            self.has_had_second_chance = true;
        }
        is_due
    }

    /// A new fence begins a new outage: complaints about the last holder say nothing of the next.
    pub fn fenced(&mut self) {
        self.outage = self.outage.wrapping_add(1);
        self.link.forget_questions();
        (self.repeats, self.asked, self.has_had_second_chance) = (0, 0, false);
        self.restore_repeats();
    }

    /// What is asked next gets all its repeats, however many have been spent.
    pub fn restore_repeats(&mut self) {
        (self.repeated_for, self.quick_nudges_left) = (Duration::ZERO, figures::QUICK_NUDGES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_holder_has_one_second_chance_in_each_outage() {
        let mut pulse = Pulse::new(Duration::from_millis(100));
        pulse.scanned(LocalTime::default(), true);
        let first = pulse.complaint().expect("its lease is failing");
        assert!(pulse.give_second_chance() && !pulse.give_second_chance());
        assert!(pulse.complaint().is_some_and(|next| next.outage != first.outage));
        pulse.relieve(false);
        assert!(pulse.give_second_chance());
    }
}
