//! Counts the times that a section has gone without commands for longer than is promised.
//!
//! A gateway counts its own gaps, and more exactly. But it cannot see one that began at its partner, or in a life
//! whose log is lost. And no counter outlasts a *blackout*, in which the section's gateways and this copy all restart.

use std::time::Duration;

use baton_model::{GatewayId, LocalTime, Now};

use crate::copy::point_thread::PointThread;
use crate::copy::report::history::Outage;
use crate::copy::report::system_alarms::STOPPED_AFTER_MS;

const LONG: Duration = Duration::from_millis(STOPPED_AFTER_MS);

/// When commands came to a section, after a time in which this copy saw none.
pub(super) struct Return {
    at: LocalTime,
    /// Unless it did not see them stop.
    gap: Option<Duration>,
}

impl PointThread {
    /// The section's last gap, if control lost its memory in it, so that no gateway tells of it.
    pub fn blackout_of(&self, section: GatewayId, now: LocalTime) -> Option<Outage> {
        let &Return { at, gap } = self.metrics.returns.get(&section)?;
        let (_, lost_ago) = self.history.approximate_starts(now).find(|it| it.0 == section)?;
        let logged = self.metrics.gateways.time_without_commands(section, self.line.timing.cycle);
        let (ago, gap) = (now - at, gap.or(logged.filter(|&it| it > LONG)));
        (lost_ago.abs_diff(ago) < LONG).then(|| Outage {
            ago,
            gap: gap.unwrap_or(LONG),
            is_measured: gap.is_some(),
        })
    }

    /// The part of those that no section was spared.
    pub fn blackout(&self, now: LocalTime) -> Option<Outage> {
        let sections = self.metrics.returns.keys().filter(|&&it| self.line.roster().has(it));
        let each: Option<Vec<_>> = sections.map(|&it| self.blackout_of(it, now)).collect();
        let first = *each.iter().flatten().max_by_key(|it| it.ago)?;
        let measured = each.iter().flatten().filter(|it| it.is_measured);
        let began = measured.map(|it| it.ago.saturating_add(it.gap)).min();
        Some(Outage { gap: began.map_or(first.gap, |it| it.saturating_sub(first.ago)), ..first })
    }

    /// Every copy follows the commands, but only the holder counts. To any other, a gateway that it has not heard
    /// may have been driven all along. So may one that we have `unseen` for long, because this thread was stalled.
    pub fn note_commands(&mut self, now: Now, unseen: Duration) {
        let line = self.line.clone();
        self.metrics
            .commanded_at
            .retain(|&section, _| line.roster().has(section) && unseen < line.timing.lease);
        for section in line.roster().gateway_ids().filter(|&it| line.section_of(it) == it) {
            let writer = self.writer(section, now);
            let driven = writer.filter(|it| self.is_driven(it.report.quote.gateway, now));
            let Some(ago) = driven.and_then(|it| Some(it.report.idle? + it.age)) else { continue };
            let last = self.metrics.commanded_at.insert(section, (now.local, ago));
            let gap = last.map(|(then, before)| (now.local - then + before).saturating_sub(ago));
            if gap.is_none_or(|it| it > LONG) {
                self.metrics.returns.insert(section, Return { at: now.local, gap });
            }
            if gap > Some(LONG) && !self.lease_left(now).is_zero() {
                self.metrics
                    .outages
                    .get_or_create(&[("gateway", line.name_of(section).into())])
                    .inc();
            }
        }
    }
}
