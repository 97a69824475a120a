//! When a pair's writer has failed.
//!
//! A writer tells the holder of each command that it receives, so it owes a word after every command, and a
//! scan after every cycle. While one is overdue it is probed, and its partner is given its order again. Silence says as much about the
//! listener as about the writer, so it counts only while the partner keeps answering.

use std::time::Duration;

use baton_model::{Epoch, LocalTime};

use crate::copy::detector::{Detector, Heard};
use crate::outbox::Outbox;
use crate::{Message, StandDown, figures};

#[derive(Debug, Default)]
pub(super) struct Watch {
    /// When we first sent the writer something that it has not been seen to receive, and which command that was.
    asked: Option<(LocalTime, (Epoch, u64))>,
    /// How many turns in a row have ended in a failure before their first command. If it is the network
    /// that has slowed down, the next must have longer.
    pub false_starts: u32,
    next_probe: LocalTime,
    /// How often the partner has been heard since the writer's word became overdue, and when it last was.
    answers: u32,
    answered_at: LocalTime,
}

impl Watch {
    /// For the next thing that is asked of a writer.
    pub fn restart(&mut self) {
        *self = Self { false_starts: self.false_starts, ..Self::default() };
    }

    pub fn ask(
        &mut self,
        now: LocalTime,
        command: (Epoch, u64),
        detector: &Detector,
        out: &mut Outbox,
    ) {
        if self.asked.is_none() {
            self.asked = Some((now, command));
            out.wake_at(now + detector.response_timeout(now));
        }
    }

    /// Its word must be overdue for the usual time, and for `at_least`.
    pub fn has_failed(
        &mut self,
        now: LocalTime,
        (writer, at_least): (&Heard, Duration),
        (spare, spares_order): (&Heard, StandDown),
        detector: &Detector,
        out: &mut Outbox,
    ) -> bool {
        let received = writer.report.pair.and_then(|pair| pair.received);
        self.asked.take_if(|&mut (_, command)| received >= Some(command));
        let timeout = detector.response_timeout(now);
        let next_scan = writer.at + out.timing.cycle;
        let expected = self.asked.map_or(next_scan, |(at, _)| at.min(next_scan));
        let overdue_at = expected + timeout;
        if now < overdue_at {
            (self.answers, self.answered_at) = (0, overdue_at);
            out.wake_at(overdue_at);
            return false;
        }
        self.answers += u32::from(spare.at > self.answered_at);
        self.answered_at = self.answered_at.max(spare.at);
        if out.fires(now, &mut self.next_probe, figures::probe_interval(timeout)) {
            out.send(writer.report.quote.gateway, Message::Probe(out.stamp(now)));
            out.send(spare.report.quote.gateway, Message::StandDown(spares_order));
        }
        self.answers >= figures::PARTNERS_ANSWERS
            && now - overdue_at
                >= figures::patience_with_a_writer(timeout, self.false_starts, &out.timing)
                    .max(at_least)
    }
}
