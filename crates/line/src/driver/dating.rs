//! The holder asks every copy how old a write is, if its dates do not show whether it may lift a halt.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{CopyId, Line, LocalTime, LogPosition, PointId, Timing};
use baton_points::WriteAge;

/// A write waits so long for a copy that can tell its whole age.
const PATIENCE: Duration = Duration::from_secs(1);
/// And so long for the others, whose clocks may show that its own has stood still.
const PATIENCE_FOR_ALL: Duration = Duration::from_millis(400);
/// If no step has used the answers by then, they are asked for anew.
const KEPT_FOR: Duration = Duration::from_secs(2);

/// One section's questions about the ages of writes.
#[derive(Debug, Default)]
pub(super) struct Inquiries(BTreeMap<PointId, Inquiry>);

#[derive(Debug)]
struct Inquiry {
    position: LogPosition,
    began: LocalTime,
    is_over: bool,
    /// Each copy's first answer about each entry, and when we had asked for it.
    answers: BTreeMap<(LogPosition, CopyId), (WriteAge, LocalTime)>,
}

impl Inquiries {
    /// An open one goes on, so that it comes to an end even if its client keeps writing.
    pub fn begin(&mut self, now: LocalTime, writes: &[(PointId, LogPosition)]) {
        for &(point, position) in writes {
            if self.0.get(&point).is_none_or(|it| it.is_over) {
                let answers = BTreeMap::new();
                self.0.insert(point, Inquiry { position, began: now, is_over: false, answers });
            }
        }
    }

    pub fn close(&mut self, now: LocalTime, line: &Line) {
        self.0.retain(|_, it| now - it.began < KEPT_FOR);
        for it in self.0.values_mut() {
            it.is_over |= now - it.began >= PATIENCE || it.has_enough(now, line);
        }
    }

    pub fn is_over(&self, (point, position): (PointId, LogPosition)) -> bool {
        self.0.get(&point).is_some_and(|it| it.is_over && it.position == position)
    }

    pub fn open(&self) -> Vec<PointId> {
        self.0.iter().filter(|it| !it.1.is_over).map(|it| *it.0).collect()
    }

    pub fn hear(&mut self, asked: LocalTime, from: CopyId, point: PointId, age: WriteAge) {
        if let Some(inquiry) = self.0.get_mut(&point).filter(|it| !it.is_over) {
            inquiry.answers.entry((age.position.into(), from)).or_insert((age, asked));
        }
    }

    /// A clock that has stood still makes a write too young, so the oldest answer counts. No entry is older than one
    /// before it.
    pub fn age(
        &self,
        now: LocalTime,
        timing: &Timing,
        (point, position): (PointId, LogPosition),
    ) -> Option<Duration> {
        let answers = &self.0.get(&point).filter(|it| it.is_over)?.answers;
        let about = |entry| answers.iter().filter(move |it| it.0.0 == entry).map(|it| it.1);
        let whole = answers.iter().rfind(|it| it.0.0 <= position && it.1.0.is_whole);
        about(whole?.0.0).map(|it| timing.on_another_clock(it.0.age + (now - it.1))).max()
    }
}

impl Inquiry {
    fn has_enough(&self, now: LocalTime, line: &Line) -> bool {
        let answers = || self.answers.iter().filter(|it| it.0.0 >= self.position);
        line.roster().copy_ids().all(|copy| answers().any(|it| it.0.1 == copy))
            || now - self.began >= PATIENCE_FOR_ALL && answers().any(|it| it.1.0.is_whole)
    }
}
