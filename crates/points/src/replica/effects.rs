//! Answers, events and what control is told, in the order in which they happened.

use std::collections::VecDeque;
use std::mem;

use baton_model::Update;

use crate::{Effect, Event, Notice};

#[derive(Clone, Debug, Default)]
pub(super) struct Effects {
    queue: VecDeque<Effect>,
    /// Gathered into one notice, so that a batch takes effect together.
    settings: Vec<Update>,
}

impl Effects {
    pub fn push(&mut self, effect: Effect) {
        self.queue.push_back(effect);
    }

    pub fn report(&mut self, event: Event) {
        self.push(Effect::Event(event));
    }

    pub fn tell_control(&mut self, update: Update) {
        self.settings.push(update);
    }

    /// The settings that a notice rests on go first.
    pub fn notify(&mut self, notice: Notice) {
        self.flush_settings();
        self.push(Effect::Notice(notice));
    }

    pub fn poll(&mut self) -> Option<Effect> {
        self.flush_settings();
        self.queue.pop_front()
    }

    fn flush_settings(&mut self) {
        if !self.settings.is_empty() {
            let settings = mem::take(&mut self.settings);
            self.push(Effect::Notice(Notice::Settings(settings)));
        }
    }
}
