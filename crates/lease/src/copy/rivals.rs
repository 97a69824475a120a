//! The candidates that a starting copy finds waiting for it.
//!
//! They are all overdue, only because its vote was missing. If it backed each, they would fence each other,
//! and the last to claim would win however few gateways it reached.

use std::collections::BTreeMap;

use baton_model::{CopyId, Gateways, LocalTime, Timing};

use super::detector::Detector;
use crate::message::PreVote;
use crate::outbox::Outbox;
use crate::{Message, figures};

#[derive(Debug, Default)]
pub(super) struct Rivals {
    /// The gateways that each said that it reaches, and when it last asked for anything.
    heard: BTreeMap<CopyId, (Gateways, LocalTime)>,
    /// The last pre-vote of each that has yet to claim. Overdue ones are seldom repeated, so our answers are.
    waiting: BTreeMap<CopyId, PreVote>,
    next_answer: LocalTime,
    backing_since: Option<LocalTime>,
}

impl Rivals {
    pub fn hear(&mut self, now: LocalTime, from: CopyId, message: &Message, may_back: bool) {
        self.backing_since = self.backing_since.or(may_back.then_some(now));
        match message {
            &Message::PreVote(pre_vote) => {
                self.heard.insert(from, (pre_vote.reach, now));
                self.waiting.insert(from, pre_vote);
            }
            Message::Claim(..) | Message::Renew { .. } => {
                self.heard.entry(from).and_modify(|(_, at)| *at = now);
                self.waiting.remove(&from);
            }
            _ => {}
        }
    }

    /// The pre-votes to answer now, as if they had come again.
    pub fn due(&mut self, now: LocalTime, out: &mut Outbox) -> BTreeMap<CopyId, PreVote> {
        let is_due = out.fires(now, &mut self.next_answer, out.timing.retry);
        if is_due { self.waiting.clone() } else { BTreeMap::new() }
    }

    /// Whether another reaches more gateways than this one, and has yet to have its chance.
    pub fn outdo(
        &self,
        now: LocalTime,
        candidate: CopyId,
        detector: &Detector,
        timing: &Timing,
    ) -> bool {
        let span = figures::detection_cycle(timing.cycle) * figures::BETTER_COPY_CYCLES;
        let reach = self.heard.get(&candidate).map(|&(reach, _)| detector.worth(reach));
        self.backing_since.is_none_or(|since| now - since < span)
            && self
                .heard
                .values()
                .any(|&(other, at)| Some(detector.worth(other)) > reach && now - at < span)
    }
}
