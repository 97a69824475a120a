//! Counts the times that a section has gone without commands for longer than is promised.
//!
//! A gateway counts its own gaps, and more exactly. But it cannot see one that began at its partner, or in a life
//! whose log is lost.

use std::time::Duration;

use baton_model::Now;

use crate::copy::point_thread::PointThread;
use crate::copy::report::system_alarms::STOPPED_AFTER_MS;

impl PointThread {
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
            if gap > Some(Duration::from_millis(STOPPED_AFTER_MS))
                && !self.lease_left(now).is_zero()
            {
                self.metrics
                    .outages
                    .get_or_create(&[("gateway", line.name_of(section).into())])
                    .inc();
            }
        }
    }
}
