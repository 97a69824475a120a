//! How a starting copy learns the newest epoch, given that its own disk may be empty or old.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{CopyId, Epoch, LocalTime, Now, PatientTime};

use crate::Message;
use crate::message::Memory;
use crate::outbox::Outbox;

/// First one lease of silence, in which any grant of the last life runs out, and *then* the
/// questions. In the other order, a vote of the last life could still complete a certificate after
/// the others had answered.
#[derive(Debug)]
pub(crate) struct Recall {
    silent_until: PatientTime,
    next_ask: LocalTime,
    answers: BTreeMap<CopyId, Memory>,
}

impl Recall {
    pub fn new(now: Now, silence: Duration) -> Self {
        Self { silent_until: now.patient + silence, next_ask: now.local, answers: BTreeMap::new() }
    }

    /// How much of the silence is left.
    pub fn silence_left(&self, now: Now) -> Duration {
        self.silent_until - now.patient
    }

    pub fn is_silent(&self, now: Now) -> bool {
        now.patient < self.silent_until
    }

    /// How long we have been asking.
    pub fn asked_for(&self, now: Now) -> Duration {
        now.patient - self.silent_until
    }

    /// Asks every source, once the silence is over.
    pub fn ask(&mut self, now: Now, sources: impl Iterator<Item = CopyId>, out: &mut Outbox) {
        if self.is_silent(now) {
            return out.wake_at(now.local + self.silence_left(now).max(Duration::from_millis(1)));
        }
        if out.fires(now.local, &mut self.next_ask, out.timing.retry) {
            for source in sources {
                out.send(source, Message::Recall { asker: out.boot });
            }
        }
    }

    /// A source that asks us for our memory or our vote has ended its silence, so its answer need not wait for our next round.
    pub fn hear_question(&self, now: Now, source: CopyId, out: &mut Outbox) {
        if !self.is_silent(now) && self.answer_of(source).is_none() {
            out.send(source, Message::Recall { asker: out.boot });
        }
    }

    pub fn hear(&mut self, now: Now, source: CopyId, memory: Memory) {
        if !self.is_live(source) && !self.is_silent(now) {
            self.answers.insert(source, memory);
        }
    }

    fn answer_of(&self, source: CopyId) -> Option<Memory> {
        self.answers.get(&source).copied()
    }

    pub fn is_live(&self, source: CopyId) -> bool {
        matches!(self.answer_of(source), Some(Memory::Live(_)))
    }

    /// The sources whose answers pass the test.
    pub fn sources(&self, test: impl Fn(Memory) -> bool) -> baton_model::Copies {
        self.answers.iter().filter(|it| test(*it.1)).map(|it| *it.0).collect()
    }

    /// They may be from before the new voters had the old ones' promises.
    pub fn forget_answers(&mut self) {
        self.answers.clear();
    }

    pub fn answers(&self) -> impl Iterator<Item = Memory> + Clone {
        self.answers.values().copied()
    }

    /// The newest epoch in any answer.
    pub fn newest(&self) -> Epoch {
        self.answers().filter_map(Memory::epoch).max().unwrap_or_default()
    }
}
