//! The failure detector. A gateway knows exactly when its command is late, so it asks again, and
//! each repeat is both a second chance for the holder and a complaint to the other copies.

use std::time::Duration;

use baton_model::LocalTime;

use super::answer_times::AnswerTimes;
use crate::Complaint;
use crate::figures;

#[derive(Debug)]
pub(crate) struct Pulse {
    cycle: Duration,
    pub answer_times: AnswerTimes,
    /// When the scan last went out, if it is to go again.
    sent_at: Option<LocalTime>,
    /// How often it has gone again since the last command, and when the wait for the next began.
    repeats: u32,
    waiting_since: LocalTime,
    /// How often the scan or its successors have gone out in this outage.
    asked: u32,
    outage: u16,
    complaining: bool,
}

impl Pulse {
    pub fn new(cycle: Duration) -> Self {
        Self {
            cycle,
            answer_times: AnswerTimes::new(cycle),
            sent_at: None,
            repeats: 0,
            waiting_since: LocalTime::default(),
            asked: 0,
            outage: 0,
            complaining: false,
        }
    }

    pub fn complaint(&self) -> Option<Complaint> {
        self.complaining.then_some(Complaint { outage: self.outage, number: self.asked })
    }

    pub fn next_repeat(&self) -> Option<LocalTime> {
        let sent_at = self.sent_at.filter(|_| self.repeats < figures::MOST_REPEATS)?;
        let timeout = self.answer_times.timeout();
        let timed_out = self.waiting_since + timeout;
        let retry = figures::retry(timeout, sent_at - timed_out, self.cycle);
        Some((sent_at + retry).max(timed_out))
    }

    /// A scan goes out.
    pub fn scanned(&mut self, now: LocalTime, lease_is_failing: bool) {
        // Scans keep their own rhythm, so one may fall just short of a timeout that is a cycle long.
        let is_overdue = now + self.cycle / 10 >= self.waiting_since + self.answer_times.timeout();
        self.complaining |= lease_is_failing || self.sent_at.is_some() && is_overdue;
        if self.sent_at.replace(now).is_none() {
            self.waiting_since = now;
        }
        self.asked = self.asked.wrapping_add(self.complaining.into());
    }

    /// Whether to send the scan again now.
    pub fn repeats(&mut self, now: LocalTime) -> bool {
        let due = self.next_repeat().is_some_and(|at| now >= at);
        if due {
            self.repeats += 1;
            self.scanned(now, true);
        }
        due
    }

    /// Whether the siblings should look for their own commands now.
    pub fn is_surprised(&self) -> bool {
        self.repeats == figures::SURPRISING_COMPLAINT
            && !figures::is_slow(self.answer_times.timeout(), self.cycle)
    }

    /// A sibling's command is late. If ours came, the holder may have died just after sending it,
    /// and we would not notice for a whole cycle unless we asked again.
    pub fn doubt(&mut self, now: LocalTime) {
        if self.sent_at.is_none() {
            let timed_out = now - self.answer_times.timeout();
            (self.sent_at, self.waiting_since) = (Some(timed_out), timed_out);
        }
    }

    /// The holder has shown itself in good order. Returns whether the others have heard enough
    /// complaints to need telling.
    pub fn relieve(&mut self, now: LocalTime, command_is_owed: bool) -> bool {
        let alarmed = self.asked >= figures::SURPRISING_COMPLAINT;
        if self.complaining {
            self.outage = self.outage.wrapping_add(1);
        }
        (self.complaining, self.asked) = (false, 0);
        self.rest(now, command_is_owed);
        alarmed
    }

    /// A command has come, so the repeats begin afresh.
    pub fn rest(&mut self, now: LocalTime, command_is_owed: bool) {
        self.repeats = 0;
        self.sent_at = self.sent_at.filter(|_| command_is_owed);
        self.waiting_since = now;
    }

    /// The complaints so far are not to count.
    pub fn begin_outage(&mut self) {
        (self.outage, self.asked) = (self.outage.wrapping_add(1), 0);
    }

    /// No command is coming, so the scans alone carry the complaint.
    pub fn stop_repeating(&mut self) {
        self.repeats = figures::MOST_REPEATS;
    }

    /// A new fence begins a new outage: complaints about the last holder say nothing of the next.
    pub fn fenced(&mut self) {
        self.begin_outage();
        self.repeats = 0;
        self.waiting_since = self.sent_at.unwrap_or_default() - self.answer_times.timeout();
    }
}
