//! Counts what a gateway logs, on its drive thread.

use std::time::Duration;

use baton_line::Record;
use baton_model::{Gateways, LocalTime};
use baton_wire::{Editions, Plane};

use crate::queue::Merge;
use crate::transport::{Running, Telemetry, Traffic, TrafficMetrics};

/// Telemetry goes out with a scan's readings, so it wakes no thread that was not waking anyway.
const REPORT_EVERY: Duration = Duration::from_secs(1);

pub struct Meter {
    telemetry: Telemetry,
    planes: [Traffic; 2],
    /// A time, and how long before it the last command came.
    last_command: Option<(LocalTime, Duration)>,
    report_due: LocalTime,
}

impl Meter {
    /// The `last_command` is that of an earlier life, so that a restart counts as the gap that it is.
    pub fn new(
        traffic: &TrafficMetrics,
        file_digest: Running,
        last_command: Option<(LocalTime, Duration)>,
    ) -> Self {
        Self {
            telemetry: Telemetry { file_digest, ..Telemetry::default() },
            planes: [Plane::Lease, Plane::Points].map(|plane| traffic.of(plane)),
            last_command,
            report_due: LocalTime::default(),
        }
    }

    /// The copies are told at the next scan.
    pub fn revise(&mut self, running: Running) {
        (self.telemetry.file_digest, self.report_due) = (running, LocalTime::default());
    }

    /// Only the log notices a full disk, since the probes write in place.
    pub fn note_log(&mut self, is_failing: bool) {
        if std::mem::replace(&mut self.telemetry.is_disk_failing, is_failing) != is_failing {
            self.report_due = LocalTime::default();
        }
    }

    pub fn count(&mut self, now: LocalTime, record: &Record) {
        match *record {
            Record::Cycle { input_age, is_approximate, .. } => {
                self.telemetry.approximate_starts += u64::from(is_approximate);
                self.telemetry.lateness.observe(input_age);
                if let Some((then, ago)) = self.last_command.replace((now, Duration::ZERO)) {
                    self.telemetry.gaps.observe(now - then + ago);
                }
            }
            Record::Rejected { why, count, .. } => self.telemetry.rejections[why as usize] += count,
            Record::SafeState => self.telemetry.safe_states += 1,
            // The partner's turn is no gap.
            Record::StoodDown { .. } => self.last_command = None,
            Record::Hold { .. }
            | Record::ActionEnded { .. }
            | Record::ActionUnconfirmed { .. }
            | Record::Action { .. }
            | Record::ActionRefused { .. }
            | Record::ActionExpired { .. }
            | Record::LogGap
            | Record::LogRefilled { .. }
            | Record::Uncommanded
            | Record::WindowClosed { .. } => {}
        }
    }

    /// The telemetry, if it is time to send it. News of a `blocked` sibling does not wait.
    pub fn report(
        &mut self,
        now: LocalTime,
        keys: Editions,
        blocked: Gateways,
    ) -> Option<Telemetry> {
        let is_news = std::mem::replace(&mut self.telemetry.blocked, blocked) != blocked;
        (is_news || now >= self.report_due).then(|| {
            self.report_due = now + REPORT_EVERY;
            let [lease, points] = self.planes.each_ref().map(Traffic::dropped);
            let dropped = std::array::from_fn(|why| lease[why] + points[why]);
            Telemetry { keys, dropped, ..self.telemetry.clone() }
        })
    }
}

/// Boxed, since a queue keeps room for hundreds.
impl Merge for Box<Telemetry> {
    fn merge(&mut self, next: Self) -> Option<Self> {
        *self = next;
        None
    }
}
