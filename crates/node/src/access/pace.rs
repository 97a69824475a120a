//! Whether a token changes things at a person's pace. A program's writes would push people's out of the records.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A person makes a change this often at most, over hours.
const EVERY: Duration = Duration::from_secs(20);
/// But may make so many in a row.
const BURST: u32 = 200;

/// And so many of one point.
const BURST_OF_A_POINT: u32 = 20;
/// So many of a token's points are followed.
const MOST_POINTS: usize = 1_024;

/// By when the changes so far would have been made at that pace.
#[derive(Debug, Default)]
pub(super) struct Pace<const IN_A_ROW: u32 = BURST>(Option<Instant>);

impl<const IN_A_ROW: u32> Pace<IN_A_ROW> {
    pub fn has_room(&self, now: Instant) -> bool {
        self.with_one_more(now) <= now + EVERY * IN_A_ROW
    }

    /// Counts a change. A flood stays beyond the pace for as long as it lasts, and for under a minute more.
    pub fn count(&mut self, now: Instant) {
        self.0 = Some(self.with_one_more(now).min(now + EVERY * (IN_A_ROW + 1)));
    }

    fn with_one_more(&self, now: Instant) -> Instant {
        self.0.map_or(now, |due| due.max(now)) + EVERY
    }
}

/// One token may carry both a program's heartbeat and its operators' writes. Those change points that seldom change,
/// and have a pace of their own.
#[derive(Debug, Default)]
pub(super) struct RareWrites {
    pace: Pace,
    /// By their registers.
    points: BTreeMap<u32, Pace<BURST_OF_A_POINT>>,
    sweep_at: Option<Instant>,
}

impl RareWrites {
    /// Whether a write that changes these points would be one, and within their pace.
    pub fn has_room(&self, now: Instant, changed: &[u32]) -> bool {
        self.pace.has_room(now) && self.is_rare(now, changed)
    }

    pub fn count(&mut self, now: Instant, changed: &[u32]) {
        if self.is_rare(now, changed) {
            self.pace.count(now);
        }
        if self.sweep_at.is_none_or(|at| at <= now) {
            self.sweep_at = Some(now + EVERY);
            self.points.retain(|_, pace| pace.0 > Some(now));
        }
        for &point in changed {
            if self.points.len() < MOST_POINTS || self.points.contains_key(&point) {
                self.points.entry(point).or_default().count(now);
            }
        }
    }

    fn is_rare(&self, now: Instant, changed: &[u32]) -> bool {
        changed.iter().any(|point| self.points.get(point).is_none_or(|pace| pace.has_room(now)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_endless_flood_passes_for_a_person_only_at_first_and_its_token_does_again_soon_after() {
        let (mut pace, start) = (<Pace>::default(), Instant::now());
        let mut admit = |ms| {
            let now = start + Duration::from_millis(ms);
            let has_room = pace.has_room(now);
            pace.count(now);
            has_room
        };
        assert_eq!((0..100_000).filter(|nth| admit(nth * 20)).count(), 200);
        assert!(admit(2_060_000));
    }

    #[test]
    fn a_heartbeat_leaves_room_for_a_rare_write_and_a_flood_of_many_points_gets_none() {
        let start = Instant::now();
        let admit = |rare: &mut RareWrites, ms, point| {
            let now = start + Duration::from_millis(ms);
            let has_room = rare.has_room(now, &[point]);
            rare.count(now, &[point]);
            has_room
        };
        let [mut scada, mut flood] = <[RareWrites; 2]>::default();
        assert_eq!((0..10_000).filter(|nth| admit(&mut scada, nth * 1_000, 1)).count(), 21);
        assert!((0..10).all(|nth| admit(&mut scada, 10_000_000 + nth, 2)));
        assert_eq!(
            (0..100_000).filter(|&nth| admit(&mut flood, nth * 20, nth as u32 % 2_000)).count(),
            200
        );
    }
}
