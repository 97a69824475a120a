//! The record of what was done to each line, in the audit's terms.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use baton_audit::{Fault, FaultKind, Time};

use crate::clock;

/// Every fault so far, with its line.
#[derive(Default)]
pub struct FaultLog(Mutex<Vec<(String, Fault)>>);

/// The records of one injection.
#[derive(Debug)]
pub struct Entry(Range<usize>);

impl FaultLog {
    /// Records faults whose injection began at `from` and has just ended.
    pub fn open(&self, from: Time, faults: Vec<(String, FaultKind)>) -> Entry {
        let now = clock::now();
        let mut records = self.lock();
        let first = records.len();
        records.extend(faults.into_iter().map(|(line, what)| {
            let until = if is_instant(&what) { now } else { Time::NEVER };
            (line, Fault { from, until, slack_ms: milliseconds(from, now), what })
        }));
        Entry(first..records.len())
    }

    /// Records a healing that began at `from` and has just ended.
    pub fn close(&self, entry: Entry, from: Time) {
        let now = clock::now();
        for (_, fault) in self.lock()[entry.0].iter_mut().filter(|(_, f)| f.until == Time::NEVER) {
            fault.until = now;
            fault.slack_ms = fault.slack_ms.max(milliseconds(from, now));
        }
    }

    pub fn records(&self) -> Vec<(String, Fault)> {
        self.lock().clone()
    }

    fn lock(&self) -> MutexGuard<'_, Vec<(String, Fault)>> {
        self.0.lock().expect("keeping records does not panic")
    }
}

fn is_instant(what: &FaultKind) -> bool {
    use FaultKind::{ClockStep, DiskLost, DiskRolledBack, Handover, Other};
    matches!(what, ClockStep { .. } | DiskLost(_) | DiskRolledBack(_) | Handover(_) | Other(_))
}

fn milliseconds(from: Time, until: Time) -> u64 {
    (until - from).as_millis() as u64 + 1
}
