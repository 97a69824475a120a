//! A one-way queue between two threads. Neither end ever waits for the other.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use baton_model::PointId;
use baton_os::threads::Waker;

const RING: usize = 256;
/// Every slot is used in its turn, so one for large items has fewer.
const RING_BYTES: usize = 16 << 10;

/// A burst may be as large as its sender's state, and waits until it is taken. But a receiver that takes
/// nothing while the backlog grows in so many of the sender's turns is stuck. Dropping an item would
/// break a promise, so the node stops instead.
const MOST_TURNS_STUCK: usize = 1 << 16;

/// The receiver does not say when it has made room, so a sender that is behind looks this often.
const LOOK_FOR_ROOM: Duration = Duration::from_millis(1);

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
    /// How long the backlog was after the last flush.
    left_over: usize,
    turns_stuck: usize,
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
    let (ring, receiver) = rtrb::RingBuffer::new(RING.min(RING_BYTES / size_of::<T>()));
    let waker = waker.clone();
    let (backlog, left_over, turns_stuck) = Default::default();
    (Sender { ring, backlog, waker, is_urgent: false, left_over, turns_stuck }, Receiver(receiver))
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
    }

    /// Hands over what is queued, as far as there is room. Call it before every sleep.
    pub fn flush(&mut self) {
        let room = self.ring.slots().min(self.backlog.len());
        for item in self.backlog.drain(..room) {
            assert!(self.ring.push(item).is_ok(), "nobody else takes the ring's slots");
        }
        let has_grown = self.backlog.len() > mem::replace(&mut self.left_over, self.backlog.len());
        self.turns_stuck = if room > 0 { 0 } else { self.turns_stuck + usize::from(has_grown) };
        assert!(self.turns_stuck < MOST_TURNS_STUCK, "another thread of this node is stuck");
        let is_behind = !self.backlog.is_empty();
        if mem::replace(&mut self.is_urgent, is_behind) || is_behind {
            self.waker.wake();
        }
    }

    /// How long the sender may sleep after a flush, if it would otherwise sleep for `patience`.
    pub fn limit(&self, patience: Duration) -> Duration {
        if self.backlog.is_empty() { patience } else { patience.min(LOOK_FOR_ROOM) }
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

    struct Apart(usize);

    impl Merge for Apart {
        fn merge(&mut self, next: Self) -> Option<Self> {
            Some(next)
        }
    }

    #[test]
    fn a_burst_of_any_size_arrives_whole_and_in_order() {
        let (mut sender, mut receiver) = to(&Waker::new().unwrap());
        for number in 0..4 * MOST_TURNS_STUCK {
            sender.send(Apart(number));
        }
        let mut arrived = Vec::new();
        while sender.limit(Duration::MAX) < Duration::MAX {
            sender.flush();
            arrived.extend(receiver.drain().map(|Apart(number)| number));
        }
        assert!(arrived.into_iter().eq(0..4 * MOST_TURNS_STUCK));
    }

    #[test]
    #[should_panic = "is stuck"]
    fn a_receiver_that_takes_nothing_for_good_ends_the_node() {
        let (mut sender, _receiver) = to(&Waker::new().unwrap());
        for number in 0..=RING + MOST_TURNS_STUCK {
            sender.send(Apart(number));
            sender.flush();
        }
    }
}
