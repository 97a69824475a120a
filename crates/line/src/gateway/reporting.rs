//! Which copies a gateway sends its scans and reports to.

use std::time::Duration;

use baton_lease::{Audience, PairReport, Report};
use baton_model::{Duty, LocalTime, NodeId, Now, RevisionId};

use super::Gateway;
use crate::Message;

/// All that stays the same from cycle to cycle while nothing happens.
#[derive(Debug, PartialEq)]
pub(super) struct Gist {
    report: Report,
    revision: RevisionId,
    upsets: u32,
}

impl Gateway {
    /// Call this before each scan. The copies then hear of any change as soon as if the gateway never rested.
    pub(super) fn stir_if_there_is_news(&mut self, now: LocalTime) {
        let mut report = self.report(now);
        report.quote.stamp = report.quote.stamp.earlier_by(Duration::MAX);
        (report.idle, report.reminded) = (report.idle.map(|_| Duration::ZERO), None);
        (report.is_at_rest, report.rest, report.response_timeout) = Default::default();
        report.round = 0;
        report.pair = report.pair.map(|it| PairReport {
            obeyed: None,
            written: None,
            cached: None,
            write_ms: 0,
            ..it
        });
        let gist = Gist { report, revision: self.line.revision, upsets: self.actuators.upsets() };
        let is_called = report.pair.is_some_and(|it| it.duty == Duty::Called);
        if self.gist.as_ref() != Some(&gist) || is_called || self.upcoming.is_waiting() {
            self.gate.stir(now);
            self.gist = Some(gist);
        }
    }

    /// Sends the scan to the one copy that could answer it, and a beacon to the rest.
    pub(super) fn tell_copies(&mut self, now: Now, audience: Audience) {
        if self.gate.is_silent(now) {
            return;
        }
        let report = self.report(now.local);
        let wants_answer = self.gate.awaits_command() || report.complaint.is_some();
        for copy in self.gate.roster().copy_ids() {
            let is_holder = copy == report.quote.fence.owner();
            let is_asked = is_holder && wants_answer && audience != Audience::Standbys;
            if is_asked && self.send_scan(now.local, copy.into()) {
                continue;
            }
            // A spare has no scan, and asks with its beacon.
            if is_asked && !self.is_writer() {
                self.gate.handle_repeat(now.local);
            }
            let is_told = match audience {
                Audience::Holder => is_asked && !self.is_writer(),
                Audience::Standbys => !is_holder,
                Audience::Everyone => !self.gate.rests_towards(now.local, copy),
            };
            if is_told {
                self.send_beacon(now.local, copy.into());
            }
        }
    }

    pub(super) fn send_beacon(&mut self, now: LocalTime, to: NodeId) {
        self.send(to, Message::Beacon(self.report(now), self.round_trip.in_flight_for()));
    }

    /// Sends the scan, unless it is still on its way or that copy does not own the fence. Says whether it did.
    pub(super) fn send_scan(&mut self, now: LocalTime, to: NodeId) -> bool {
        let Some(scan) = self.scan(now) else { return false };
        let (taken, fence) = (scan.sample.taken, scan.report.quote.fence);
        let is_of_use = to == fence.owner().into() && self.round_trip.lets_go(now, taken, fence);
        if is_of_use {
            self.gate.handle_repeat(now);
            self.send(to, Message::Scan(scan));
        }
        is_of_use
    }
}
