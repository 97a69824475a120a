//! A bounded one-way queue between two threads. Neither end ever waits for the other.

use std::collections::{BTreeMap, VecDeque};

use baton_model::PointId;
use baton_os::threads::Waker;

const RING: usize = 256;

/// What piles up quickly is merged, so this many items mean that the receiver has been stuck for
/// minutes. Dropping one would break a promise, so the node stops instead.
const MAX_BACKLOG: usize = 1 << 16;

/// Something that can wait for a slow receiver.
pub trait Merge: Sized {
    /// Takes in the item that follows this one, or gives it back if the two must stay apart.
    fn merge(&mut self, next: Self) -> Option<Self>;
}

/// Newer values of points replace older ones.
impl<V> Merge for Vec<(PointId, V)> {
    fn merge(&mut self, next: Self) -> Option<Self> {
        merge_by_key(self, next, |&(point, _)| point);
        None
    }
}

/// Appends `next`, and instead of growing keeps only the last item with each key.
pub fn merge_by_key<T, K: Ord>(items: &mut Vec<T>, next: Vec<T>, key: impl Fn(&T) -> K) {
    if items.len() + next.len() > items.capacity() {
        let last = BTreeMap::from_iter(items.drain(..).map(|item| (key(&item), item)));
        *items = last.into_values().collect();
        items.reserve(items.len());
    }
    items.extend(next);
}

/// The end that puts things in. What the ring has no room for waits on this side.
pub struct Sender<T> {
    ring: rtrb::Producer<T>,
    backlog: VecDeque<T>,
    waker: Waker,
    is_urgent: bool,
}

/// The end that takes things out.
pub struct Receiver<T>(rtrb::Consumer<T>);

impl<T> Receiver<T> {
    /// What is there now. A sender that keeps sending cannot keep its receiver here.
    pub fn drain(&mut self) -> impl Iterator<Item = T> {
        (0..self.0.slots()).map_while(|_| self.0.pop().ok())
    }
}

/// A queue to the thread that `waker` wakes.
pub fn to<T>(waker: &Waker) -> (Sender<T>, Receiver<T>) {
    let (ring, receiver) = rtrb::RingBuffer::new(RING);
    let waker = waker.clone();
    (Sender { ring, backlog: VecDeque::new(), waker, is_urgent: false }, Receiver(receiver))
}

impl<T: Merge> Sender<T> {
    /// Queues an item for which the next [`flush`](Self::flush) wakes the receiver.
    pub fn send(&mut self, item: T) {
        self.post(item);
        self.is_urgent = true;
    }

    /// Queues an item that can wait until the receiver wakes anyway.
    pub fn post(&mut self, item: T) {
        let unmerged = match self.backlog.back_mut() {
            Some(last) => last.merge(item),
            None => Some(item),
        };
        self.backlog.extend(unmerged);
        assert!(self.backlog.len() < MAX_BACKLOG, "another thread of this node is stuck");
    }

    /// Hands over what is queued, as far as there is room. Call it before every sleep.
    pub fn flush(&mut self) {
        let room = self.ring.slots().min(self.backlog.len());
        for item in self.backlog.drain(..room) {
            assert!(self.ring.push(item).is_ok(), "nobody else takes the ring's slots");
        }
        let is_behind = !self.backlog.is_empty();
        if std::mem::replace(&mut self.is_urgent, is_behind) || is_behind {
            self.waker.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stalled_receiver_costs_bounded_memory_and_then_gets_every_latest_value() {
        let (mut sender, mut receiver) = to(&Waker::new().unwrap());
        for value in 0..100_000 {
            sender.send(vec![(PointId(value % 10), value)]);
            sender.flush();
        }
        assert!(sender.backlog.iter().map(Vec::capacity).sum::<usize>() < 100);

        let mut values = BTreeMap::new();
        values.extend(receiver.drain().flatten());
        sender.flush();
        values.extend(receiver.drain().flatten());
        assert!(values.into_values().eq(99_990..100_000));
    }
}
