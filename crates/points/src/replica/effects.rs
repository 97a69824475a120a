//! Answers, events and what control is told, in the order in which they happened.

use std::collections::VecDeque;

use crate::{Effect, Error, Event, Notice, Ticket, Written};

#[derive(Clone, Debug, Default)]
pub(super) struct Effects {
    queue: VecDeque<Effect>,
}

impl Effects {
    pub fn push(&mut self, effect: Effect) {
        self.queue.push_back(effect);
    }

    pub fn report(&mut self, event: Event) {
        self.push(Effect::Event(event));
    }

    pub fn notify(&mut self, notice: Notice) {
        self.push(Effect::Notice(notice));
    }

    /// The answers to writes that have yet to be polled.
    pub fn answers(&mut self) -> impl Iterator<Item = (Ticket, &mut Result<Written, Error>)> {
        self.queue.iter_mut().filter_map(|effect| match effect {
            Effect::Written(ticket, result) => Some((*ticket, result)),
            _ => None,
        })
    }

    /// Takes back one of those.
    pub fn withhold(&mut self, ticket: Ticket) {
        self.queue.retain(|it| !matches!(it, Effect::Written(of, _) if *of == ticket));
    }

    pub fn poll(&mut self) -> Option<Effect> {
        self.queue.pop_front()
    }
}
