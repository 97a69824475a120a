//! Setting the system's own alarms aside for a while.
//!
//! A shelf is a line of the ledger of alarms. Whatever loses that line, or puts its time in doubt, brings the alarm back.

use baton_api::RecordKind;
use baton_model::{BookLine, Priority, SystemAlarmKind};
use baton_points::{Ledger, Note};
use serde::{Deserialize, Serialize};

use super::Remark;

/// A copy whose clock is further behind than this takes a shelf for one that has not begun.
const CLOCKS_APART_MS: u64 = 60_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct Shelf {
    pub from_ms: u64,
    span_ms: u32,
    /// That of the alarm when it was shelved. If it becomes more urgent, it shows.
    priority: Priority,
}

impl Shelf {
    /// The `remark`, followed by the shelf's terms.
    pub fn note(remark: &Remark, span_ms: u32, priority: Priority) -> Note {
        let mut note = remark.note(Ledger::Alarms);
        note.body.extend(postcard::to_stdvec(&(span_ms, priority)).expect("our types encode"));
        note
    }

    pub fn of(line: &BookLine) -> Option<Self> {
        let (remark, span_ms, priority): (Remark, _, _) = postcard::from_bytes(&line.body).ok()?;
        (remark.kind == RecordKind::Shelving).then_some(Self {
            from_ms: line.unix_ms,
            span_ms,
            priority,
        })
    }

    /// By every copy's clock.
    pub fn is_long_over(&self, now_ms: u64) -> bool {
        now_ms.saturating_sub(self.from_ms) > u64::from(self.span_ms) + CLOCKS_APART_MS
    }

    /// When it ends, if it hides an alarm of this priority now.
    pub fn hides_until(&self, priority: Priority, now_ms: u64) -> Option<u64> {
        let until = self.from_ms.saturating_add(self.span_ms.into());
        let is_now = (self.from_ms.saturating_sub(CLOCKS_APART_MS)..until).contains(&now_ms);
        (self.span_ms > 0 && is_now && priority <= self.priority).then_some(until)
    }
}

/// Not one that says that outputs go uncontrolled, that writes are in doubt, or that something is forced.
pub fn may_be_shelved(tag: &str, priority: Priority) -> bool {
    use SystemAlarmKind::{
        Adapter, Away, Batches, Drained, LateCycle, Network, Redundancy, Sensor, Spare, Trip,
    };
    match SystemAlarmKind::of(tag) {
        // One that many share would hide those that fail later.
        Some(Sensor | Trip) => !["SYS-SENSORS", "SYS-TRIPS"].contains(&tag),
        Some(Adapter | Away | Batches | Drained | LateCycle | Network | Spare) => true,
        // At its higher priority it also tells of a lost majority.
        Some(Redundancy) => priority == Priority::Low,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shelf_hides_nothing_more_urgent_and_nothing_by_a_clock_that_is_far_off() {
        let shelf = Shelf { from_ms: 100_000, span_ms: 5_000, priority: Priority::Low };
        let ends =
            [1_000, 99_000, 104_999, 105_000].map(|now| shelf.hides_until(Priority::Low, now));
        assert_eq!(ends, [None, Some(105_000), Some(105_000), None]);
        assert_eq!(shelf.hides_until(Priority::Medium, 101_000), None);
    }
}
