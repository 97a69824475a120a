//! Writes that one client has sent without waiting for answers. Each is a request of its own, so they may arrive in
//! any order. They are handed to the log in their client's, and the log keeps that.
//!
//! See `journal/decisions/a-clients-writes-keep-their-order.md`.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use baton_api::{FURTHEST_DEADLINE, PlaceInStream};
use baton_os::clock;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::Terms;

/// A write waits no longer for an earlier one that has yet to arrive, nor a stop for a batch's order.
const LONGEST_GAP: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Streams {
    all: Mutex<HashMap<u64, Stream>>,
    has_advanced: Notify,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    /// It is handed in as soon as its turn has come.
    Write,
    /// The same, and it must not wait long.
    Stop,
    /// A batch's order, which first reads the line.
    Order,
}

struct Stream {
    /// The highest number that has had its turn.
    highest: u64,
    /// Those up to this number have ceased to wait for missing writes, and for orders.
    hurried: u64,
    /// Those that have arrived, and have no answer yet.
    open: BTreeMap<u64, Kind>,
    /// By point, the last write of it that has left while an earlier one had no answer.
    last_writes: HashMap<String, u64>,
    heard_at: Instant,
}

impl Stream {
    /// The earlier ones that have arrived, and have yet to have their turns.
    fn ahead_of(&self, number: u64) -> impl Iterator<Item = Kind> {
        let earlier = self.open.range(..number).rev();
        earlier.take_while(|&(&it, _)| it > self.highest).map(|(_, &kind)| kind)
    }

    fn may_go(&self, PlaceInStream { number, after, .. }: PlaceInStream) -> bool {
        self.highest >= after
            || number <= self.hurried && self.ahead_of(number).all(|it| it == Kind::Order)
    }
}

/// A write's turn, and then its wait for an answer.
pub(super) struct Turn<'a>(&'a Streams, PlaceInStream);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let Self(streams, place) = *self;
        streams.change(place, |stream| {
            stream.open.remove(&place.number);
            if stream.highest >= place.after {
                stream.highest = stream.highest.max(place.number);
            }
        });
    }
}

impl Streams {
    fn all(&self) -> MutexGuard<'_, HashMap<u64, Stream>> {
        self.all.lock().expect("nothing panics under this lock")
    }

    fn look(&self, place: PlaceInStream, holds: impl FnOnce(&Stream) -> bool) -> bool {
        holds(&self.all()[&place.stream])
    }

    fn change(&self, place: PlaceInStream, change: impl FnOnce(&mut Stream)) {
        let (mut all, heard_at) = (self.all(), Instant::now());
        if !all.contains_key(&place.stream) {
            // By then the deadline of every write that was passed has come.
            all.retain(|_, it| !it.open.is_empty() || heard_at - it.heard_at <= FURTHEST_DEADLINE);
        }
        let stream = all.entry(place.stream).or_insert_with(|| {
            let (highest, hurried, open, last_writes) = Default::default();
            Stream { highest, hurried, open, last_writes, heard_at }
        });
        stream.heard_at = heard_at;
        change(stream);
        self.has_advanced.notify_waiters();
    }

    async fn until(&self, place: PlaceInStream, holds: impl Fn(&Stream) -> bool) {
        loop {
            let has_advanced = self.has_advanced.notified();
            if self.look(place, &holds) {
                return;
            }
            has_advanced.await;
        }
    }

    /// Waits until the earlier writes of its stream have had their turns, if it is in one.
    pub async fn await_turn(&self, terms: &Terms, kind: Kind) -> Option<Turn<'_>> {
        let (place, number) = terms.place.map(|it| (it, it.number))?;
        self.change(place, |stream| _ = stream.open.insert(number, kind));
        let turn = Turn(self, place);
        let left = || terms.deadline.map_or(FURTHEST_DEADLINE, clock::left_until);
        let has_come = || self.until(place, |stream| stream.may_go(place));
        if timeout(LONGEST_GAP.min(left() / 3), has_come()).await.is_err() {
            let is_free = |it: &Stream| {
                number <= it.hurried || it.ahead_of(number).all(|it| it != Kind::Order)
            };
            if kind != Kind::Stop {
                _ = timeout(left() * 2 / 3, self.until(place, is_free)).await;
            }
            self.change(place, |stream| stream.hurried = stream.hurried.max(number));
            has_come().await;
        }
        Some(turn)
    }

    /// Whether a later write of its stream has gone ahead.
    pub fn is_passed(&self, place: PlaceInStream) -> bool {
        self.look(place, |stream| stream.highest > place.number)
    }

    /// Whether one of those has written this point.
    pub fn is_replaced(&self, place: PlaceInStream, point: &str) -> bool {
        self.look(place, |stream| stream.last_writes.get(point) > Some(&place.number))
    }

    /// Lets the writes that follow this one go. It writes these points.
    pub fn end_turn<'a>(&self, place: PlaceInStream, points: impl Iterator<Item = &'a str>) {
        self.change(place, |stream| {
            stream.highest = stream.highest.max(place.number);
            if place.after > 0 {
                stream.last_writes.extend(points.map(|it| (it.into(), place.number)));
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::task::JoinSet;
    use tokio::time::sleep;

    use super::Kind::{Order, Stop, Write};
    use super::*;

    /// Each write has its number, when it arrives, and for how long it then keeps its turn. Gives those that were not
    /// passed, in the order in which they were handed in.
    async fn handed_in(writes: &[(u64, Kind, u64, u64)]) -> Vec<u64> {
        let (shared, mut tasks) = (Arc::<(Streams, Mutex<Vec<u64>>)>::default(), JoinSet::new());
        for &(number, kind, arrives, takes) in writes {
            let (shared, ms) = (shared.clone(), Duration::from_millis);
            tasks.spawn(async move {
                let (streams, order) = &*shared;
                let place = PlaceInStream { stream: 1, number, after: number - 1 };
                sleep(ms(arrives)).await;
                let terms = Terms { place: Some(place), ..Terms::default() };
                let _turn = streams.await_turn(&terms, kind).await;
                sleep(ms(takes)).await;
                if !streams.is_passed(place) {
                    order.lock().unwrap().push(number);
                    streams.end_turn(place, [].into_iter());
                }
                sleep(ms(100)).await;
            });
        }
        tasks.join_all().await;
        shared.1.lock().unwrap().clone()
    }

    #[tokio::test(start_paused = true)]
    async fn those_behind_a_missing_write_keep_their_order_whichever_came_first() {
        for (late, order) in [(190, &[1, 2, 3, 4][..]), (290, &[2, 3, 4])] {
            let row = [(1, Write, late, 0), (2, Stop, 20, 5), (3, Write, 10, 5), (4, Stop, 0, 0)];
            assert_eq!(handed_in(&row).await, order);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_stop_passes_an_order_that_is_slow() {
        let row = |last| [(1, Order, 0, 500), (2, Write, 10, 0), (3, last, 20, 0)];
        assert_eq!(handed_in(&row(Write)).await, [1, 2, 3]);
        assert_eq!(handed_in(&row(Stop)).await, [2, 3]);
    }
}
