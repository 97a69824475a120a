//! What the driver tells the point plane of committed states and of the network.

use std::time::Duration;

use baton_model::{Epoch, GatewayId, LocalTime, Reply, Timing, Writes};
use baton_points::{Held, Request};

use super::Driver;
use super::lineage::Named;
use super::task::Task;

impl Driver {
    /// Tells the point plane what a committed state shows, and what it has replied.
    pub(super) fn report(
        &mut self,
        now: LocalTime,
        epoch: Epoch,
        gateway: GatewayId,
        committed: &Named,
    ) {
        let time_of_day = self.time_of_day(now);
        let Task { section, settings, reporter, halts, .. } = &mut self.tasks[gateway.index()];
        let Named { id: Some(id), state, .. } = committed else { return };
        let values = reporter.replies(now, settings.unsaved(section, state));
        let voided = values.iter().flat_map(|&(point, value, _)| halts.voids(point, value));
        let cutoffs = voided.filter_map(|it| Some((it, section.cutoff(state, it)?))).collect();
        let seen = section.position(state).unwrap_or_default();
        let passed_over =
            if epoch.is_token() { settings.passed_over(section, state) } else { Vec::new() };
        let overrides =
            reporter.overrides(now, Held { overrides: section.overrides(state), passed_over });
        let lines = reporter.lines(now, section.unsaved_lines(state, time_of_day));
        let is_inherited = epoch.is_token() && committed.made_at.is_none();
        let missed = is_inherited.then(|| settings.missed(section, state));
        let news = section.news_of(state, &self.forces.in_epoch(epoch));
        // The last commit before a gateway was cut off becomes known only when it is back.
        let Timing { max_input_age, cycle, .. } = self.line.timing;
        let is_current = committed.made_at.is_some_and(|at| now - at <= max_input_age + cycle * 2);
        if id.epoch == epoch && is_current {
            let (cycle, values) = (id.cycle, reporter.changes(section, state));
            self.request_for(gateway, Request::Computed { epoch, gateway, cycle, values });
        }
        for it in lines {
            self.request(Request::Append(it));
        }
        if !news.is_empty() {
            self.request(Request::Forces(news));
        }
        if let Some(settings) = missed {
            self.request_for(gateway, Request::InUse(Writes::new(seen, settings)));
        }
        if let Some(overrides) = overrides {
            self.request_for(gateway, Request::Overrides(gateway, overrides));
        }
        if !values.is_empty() {
            let id = self.taking.next_id(epoch);
            self.request_for(gateway, Request::Save(Reply { seen, id, cutoffs, values }));
        }
    }

    pub(super) fn note_alarms(&mut self, gateway: GatewayId, committed: &Named) {
        let section = &self.tasks[gateway.index()].section;
        // A commit becomes known a cycle later, or only when its gateway is back.
        let age = committed.made_at.map_or(Duration::ZERO, |made_at| self.now - made_at);
        let time = self.time_of_day(self.now).map(|time| time.saturating_sub(age));
        let changes = self.journal.note(&self.line, section, &committed.state, time);
        if !changes.is_empty() {
            self.request(Request::Journal(changes));
        }
    }

    pub(super) fn time_of_day(&self, now: LocalTime) -> Option<Duration> {
        let (time, told_at) = self.time_of_day?;
        Some(time + (now - told_at))
    }

    /// The point plane measures no width, and its own round trips show a queue most of a second later.
    pub(super) fn tell_of_room(&mut self, now: LocalTime) {
        let room = self.elector.room(now);
        if std::mem::replace(&mut self.room, room) != room {
            self.request(Request::Room(room));
        }
    }

    fn request_for(&mut self, gateway: GatewayId, request: Request) {
        self.request(self.tasks[gateway.index()].for_points(request));
    }
}
