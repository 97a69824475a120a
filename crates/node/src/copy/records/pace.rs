//! Tells a program's stream of writes, or an alarm that chatters, from what goes at a person's pace.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use baton_api::{Record, RecordKind};

use crate::transport::Lot;

/// A person's pace is one record in this time,
const EVERY: Duration = Duration::from_secs(30);
/// after this many at once, as in an upset.
const BURST: u32 = 300;
/// What goes faster must pause for this long to count as a person again. So a flood leaves no trickle.
const PAUSE: Duration = Duration::from_secs(600);
/// A write counts once more for so many points,
const POINTS_PER_RECORD: usize = 10;
/// and one of more than this many is a recipe, which is bulk and does not count.
const MOST_POINTS: usize = 100;

/// For each token and each alarm, when its records so far would have been done at that pace.
#[derive(Default)]
pub struct Paces(BTreeMap<String, Instant>);

pub fn is_recipe(record: &Record) -> bool {
    record.points.len() > MOST_POINTS
}

impl Paces {
    pub fn lot_of(&mut self, now: Instant, record: &Record) -> Lot {
        use RecordKind::*;
        let source = match record.kind {
            _ if is_recipe(record) => return Lot::Bulk,
            Write | Action | Acknowledgement | Forbidden => &record.who,
            Alarm | SystemAlarm => &record.tag,
            _ => &None,
        };
        let Some(source) = source else { return Lot::Main };
        if !self.0.contains_key(source) {
            self.0.retain(|_, done| *done > now);
            self.0.insert(source.clone(), now);
        }
        let (done, limit) = (self.0.get_mut(source).expect("it is there"), now + EVERY * BURST);
        let cost = EVERY * (1 + record.points.len() / POINTS_PER_RECORD) as u32;
        *done = ((*done).max(now) + cost).min(limit + PAUSE);
        if *done <= limit { Lot::Main } else { Lot::Bulk }
    }
}
