//! Keeps the writes of one connection in their order.
//!
//! Each waits for the answers to those before it. It cannot wait long, since it may be a stop behind a write that
//! cannot be saved. One that goes out of turn still leaves each point with the value that was sent last.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use baton_adapter::lock;
use tokio::sync::Notify;
use tokio::time::timeout_at;

/// A copy puts two writes of a point in order if they were sent over 50 ms apart.
const APART: Duration = Duration::from_millis(60);

/// The writes that have yet to be answered.
#[derive(Default)]
pub struct Order(Arc<Mutex<Open>>);

#[derive(Default)]
struct Open {
    /// By their numbers, each with what tells it that it is the first.
    writes: BTreeMap<u64, Arc<Notify>>,
    points: HashMap<String, Point>,
}

/// A point of some open writes.
struct Point {
    writes: usize,
    /// The value that was sent last, and how often that has changed.
    value: f64,
    changes: u64,
    /// For the last that has gone to the copy: `changes` when it came, and when it counts as sent.
    begun: Option<(u64, Instant)>,
}

/// One write's place, until this is dropped.
pub struct Place {
    open: Arc<Mutex<Open>>,
    number: u64,
    is_first: Arc<Notify>,
    /// Each with its [`Point::changes`].
    points: HashMap<String, u64>,
}

/// How a write goes to the copy.
#[derive(Debug, PartialEq)]
pub struct Turn {
    /// When it counts as sent.
    pub sent: Instant,
    /// The points that it must leave to a later write.
    pub replaced: HashSet<String>,
}

impl Order {
    /// Puts a write behind all the others.
    pub fn join<'a>(&self, values: impl Iterator<Item = &'a (String, f64)>) -> Place {
        let mut open = lock(&self.0);
        let mut points = HashMap::new();
        for &(ref name, value) in values {
            points.entry(name.clone()).or_insert_with(|| {
                let new = Point { writes: 0, value, changes: 0, begun: None };
                let point = open.points.entry(name.clone()).or_insert(new);
                point.writes += 1;
                point.changes += u64::from(std::mem::replace(&mut point.value, value) != value);
                point.changes
            });
        }
        let is_first = Arc::new(Notify::new());
        let number = open.writes.last_key_value().map_or(0, |it| it.0 + 1);
        open.writes.insert(number, is_first.clone());
        Place { open: self.0.clone(), number, is_first, points }
    }
}

impl Open {
    fn is_first(&self, number: u64) -> bool {
        self.writes.keys().next() == Some(&number)
    }
}

impl Place {
    /// Returns once the earlier writes have their answers, or at `latest`.
    pub async fn wait(&self, latest: Instant) {
        if !lock(&self.open).is_first(self.number) {
            _ = timeout_at(latest.into(), self.is_first.notified()).await;
        }
    }

    /// The write goes to the copy now.
    pub fn begin(&self, sent: Instant) -> Turn {
        let mut open = lock(&self.open);
        let (is_first, mut turn) =
            (open.is_first(self.number), Turn { sent, replaced: HashSet::new() });
        let mut kept = Vec::new();
        for (name, &ours) in &self.points {
            let point = &open.points[name];
            // Out of turn, it would reach the copy together with those behind it.
            let last = if is_first { point.begun.map_or(ours, |it| it.0) } else { point.changes };
            if last > ours {
                turn.replaced.insert(name.clone());
                continue;
            }
            if let Some((theirs, sent)) = point.begun.filter(|_| !is_first) {
                turn.sent = turn.sent.max(if theirs < ours { sent + APART } else { sent });
            }
            kept.push((name, ours));
        }
        for (name, ours) in kept {
            if let Some(point) = open.points.get_mut(name) {
                point.begun = Some((ours, turn.sent));
            }
        }
        turn
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut open = lock(&self.open);
        for name in self.points.keys() {
            let Some(point) = open.points.get_mut(name) else { continue };
            point.writes -= 1;
            if point.writes == 0 {
                open.points.remove(name);
            }
        }
        open.writes.remove(&self.number);
        if let Some(is_first) = open.writes.values().next() {
            is_first.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn join<const N: usize>(order: &Order, values: [(&str, f64); N]) -> Place {
        order.join(values.map(|(name, value)| (name.to_string(), value)).iter())
    }

    #[test]
    fn writes_in_their_turn_go_as_they_are() {
        let (order, sent) = (Order::default(), Instant::now());
        for place in [70.0, 30.0, 0.0].map(|it| join(&order, [("V", it)])) {
            assert_eq!(place.begin(sent), Turn { sent, replaced: [].into() });
        }
        assert!(lock(&order.0).points.is_empty());
    }

    #[test]
    fn out_of_turn_only_the_last_value_goes_and_is_dated_after_one_that_has_gone() {
        let (order, sent) = (Order::default(), Instant::now());
        let first = join(&order, [("V", 70.0)]);
        first.begin(sent);
        let middle = join(&order, [("V", 30.0), ("M.CMD", 0.0)]);
        let stops = [(); 2].map(|()| join(&order, [("V", 0.0)]));
        assert_eq!(middle.begin(sent), Turn { sent, replaced: ["V".into()].into() });
        for stop in &stops {
            assert_eq!(stop.begin(sent), Turn { sent: sent + APART, replaced: [].into() });
        }
    }

    #[test]
    fn a_write_that_a_less_patient_one_has_passed_leaves_it_its_point() {
        let (order, sent) = (Order::default(), Instant::now());
        let [first, start, stop] =
            [("P", 1.0), ("V", 70.0), ("V", 0.0)].map(|it| join(&order, [it]));
        stop.begin(sent);
        drop((stop, first));
        assert_eq!(start.begin(sent).replaced, ["V".into()].into());
    }
}
