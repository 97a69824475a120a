//! Things to be done later, in order of time, and for equal times in the order of asking.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use baton_audit::Time;

/// The heap holds only small keys, since sifting whole messages would dominate a run.
pub(crate) struct Agenda<T> {
    order: BinaryHeap<Reverse<(Time, u32, u32)>>,
    slots: Vec<Option<T>>,
    free: Vec<u32>,
    pushed: u32,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self { order: BinaryHeap::new(), slots: Vec::new(), free: Vec::new(), pushed: 0 }
    }

    pub fn push(&mut self, at: Time, item: T) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[slot as usize] = Some(item);
        self.pushed += 1;
        self.order.push(Reverse((at, self.pushed, slot)));
    }

    pub fn next_time(&self) -> Time {
        self.order.peek().map_or(Time::NEVER, |first| first.0.0)
    }

    /// The first item, unless it is later than `limit`.
    pub fn pop(&mut self, limit: Time) -> Option<(Time, T)> {
        if self.next_time() > limit {
            return None;
        }
        let Reverse((at, _, slot)) = self.order.pop()?;
        self.free.push(slot);
        Some((at, self.slots[slot as usize].take().expect("every key has its item")))
    }
}
