//! While all is well a gateway says as little as it can.
//!
//! It reports to a standby only in answer to that one's pings, for as long as those come, and the holder passes on
//! its stamps meanwhile. A spare speaks to the holder
//! only with every few scans. Each such report says for how long it may be the last, and any news ends the rest.
//!
//! See `journal/decisions/one-watch.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{CopyId, LocalTime, NodeId};
use baton_wire::Heartbeat;

use super::Gate;
use crate::{Message, Report, figures};

#[derive(Debug, Default)]
pub(super) struct Rest {
    awake_until: LocalTime,
    /// It begins only with a scan, so the holder knows of it before any standby.
    has_begun: bool,
    /// When each copy was last told that we rest.
    told: BTreeMap<CopyId, LocalTime>,
    /// Whether a spare's last report has said so, and for how many scans it has been silent since.
    is_announced: bool,
    skipped: u32,
    /// For how long a spare has asked for no heartbeat since its last.
    pub unasked_for: Duration,
}

impl Gate {
    /// Something has happened that the copies should see, so they all get a report with each scan for a while.
    pub fn stir(&mut self, now: LocalTime) {
        self.rest.awake_until = now + figures::AWAKE_FOR;
        self.rest.has_begun = false;
        self.rest.told.clear();
    }

    /// Whether that copy expects no report with this scan.
    pub fn rests_towards(&self, now: LocalTime, copy: CopyId) -> bool {
        self.rest.told.get(&copy).is_some_and(|&at| now - at < figures::REST)
    }

    /// Whether all has been well for a while.
    pub fn is_at_rest(&self) -> bool {
        self.rest.has_begun
    }

    /// For how much longer than a cycle a spare may be silent after a report.
    pub(super) fn spares_rest(&self, now: LocalTime) -> Duration {
        if !(self.is_spare(now) && self.is_at_rest()) {
            return Duration::ZERO;
        }
        self.out.timing.cycle * (figures::spares_cycles(&self.out.timing) - 1)
    }

    /// Call this with each scan. Returns whether to send nothing for it. All of a line's spares speak in the same `cycle`.
    pub(super) fn sleeps_through(&mut self, now: LocalTime, cycle: u64) -> bool {
        let patience = &self.watch.patience;
        let is_well = self.is_served(now)
            && !(patience.is_lossy() || self.fence.is_token())
            && self.watch.complaint().is_none();
        if !is_well {
            self.stir(now);
        }
        self.rest.has_begun = now >= self.rest.awake_until;
        let (every, may_rest) =
            (figures::spares_cycles(&self.out.timing), !self.spares_rest(now).is_zero());
        let rest = &mut self.rest;
        let sleeps = std::mem::replace(&mut rest.is_announced, may_rest)
            && may_rest
            && self.unanswered.is_none()
            && rest.skipped + 1 < every
            && !cycle.is_multiple_of(every.into());
        rest.skipped = if sleeps { rest.skipped + 1 } else { 0 };
        rest.unasked_for += self.out.timing.cycle * u32::from(sleeps);
        sleeps
    }

    pub(super) fn answer_ping(&mut self, now: LocalTime, from: NodeId, heartbeat: Heartbeat) {
        self.out.links.hear_heartbeat(heartbeat);
        let may_rest = self.is_at_rest()
            && figures::allows_rest(&self.out.timing)
            && heartbeat.padding.is_none();
        match from {
            NodeId::Copy(standby) if may_rest && standby != self.fence.owner() => {
                self.rest.told.insert(standby, now);
                let report = Report { rest: figures::REST, ..self.report(now) };
                self.out.send(from, Message::Resting(heartbeat, report));
            }
            _ => self.out.send(from, Message::Pong(heartbeat)),
        }
    }
}
