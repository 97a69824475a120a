//! A survivor's side of its own clients' writes. It takes them whether or not any gateway has given it a lease.

use std::time::Duration;

use baton_control::Dated;
use baton_model::{
    Epoch, GatewayId, LocalTime, LogPosition, Override, OverrideId, OverrideKind, PointId, Stamp,
};
use baton_points::{DirectValue, DirectWrite};

use super::has_taken;
use crate::driver::Driver;
use crate::driver::lineage::Named;
use crate::driver::task::Task;

/// A write is forgotten this long after the point plane last asked for it.
const KEPT_FOR: Duration = Duration::from_secs(2);

/// It waits no longer for a gateway that it hears and does not drive. That gets the write from the table.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(in crate::driver) struct Surviving {
    /// The epoch of our token.
    pub token: Option<Epoch>,
    /// Oldest first.
    open: Vec<Asked>,
    pub(super) table: Vec<(PointId, Override)>,
}

#[derive(Debug)]
struct Asked {
    write: DirectWrite,
    came_at: LocalTime,
    heard_at: LocalTime,
    /// It keeps its id whatever happens. With a later one it might lift a stop that has followed it.
    given: Option<Given>,
}

/// A write that has become overrides.
#[derive(Debug)]
struct Given {
    id: OverrideId,
    base: LogPosition,
    at: LocalTime,
    /// The gateways that have yet to commit it.
    awaited: Vec<GatewayId>,
}

impl Surviving {
    /// Once the token has ended, a write that has no id yet can go on only as a stop.
    pub(super) fn is_for(&self, write: &DirectWrite) -> bool {
        let is_given =
            || self.place_of(write.asked).is_some_and(|at| self.open[at].given.is_some());
        write.is_survivors && (self.token.is_some() || is_given())
    }

    fn place_of(&self, asked: Stamp) -> Option<usize> {
        self.open.iter().position(|it| it.write.asked == asked)
    }

    /// Returns whether any has gone.
    pub(super) fn expire(&mut self, now: LocalTime) -> bool {
        self.open.extract_if(.., |it| now - it.heard_at >= KEPT_FOR).count() > 0
    }

    pub(super) fn revise(&mut self) {
        self.open.retain(|it| it.given.is_some());
        for asked in &mut self.open {
            asked.write.values.clear();
        }
    }

    pub(super) fn note_commit(&mut self, task: &Task, committed: &Named) {
        for Asked { write, given, .. } in &mut self.open {
            let Some(given) = given.as_mut().filter(|it| it.awaited.contains(&task.gateway()))
            else {
                continue;
            };
            let is_taken = |it: &DirectValue| {
                has_taken(task, committed, (it.point, it.value, it.is_stop), (given.id, given.at))
            };
            if write.values.iter().all(is_taken) {
                given.awaited.retain(|&it| it != task.gateway());
            }
        }
    }

    /// Those of the open writes, which alone have dates, and then the table's values.
    pub(super) fn overrides(&self) -> Vec<(PointId, Dated)> {
        let mut all = Vec::new();
        for Asked { write, given, .. } in &self.open {
            let Some(Given { id, base, .. }) = *given else { continue };
            for &DirectValue { point, value, is_stop, issued } in &write.values {
                let kind = if is_stop { OverrideKind::Stop } else { OverrideKind::Setting };
                all.push((point, (Override { id, value, base, kind }, issued)));
            }
        }
        all.extend(self.table.iter().map(|&(point, it)| (point, (it, None))));
        all
    }
}

impl Driver {
    /// Returns the id and base of its overrides, once no gateway is to be waited for.
    pub(super) fn take_survivors_write(
        &mut self,
        now: LocalTime,
        write: &DirectWrite,
    ) -> Option<(OverrideId, LogPosition)> {
        let at = match self.taking.surviving.place_of(write.asked) {
            Some(at) => at,
            None if write.revision == self.line.revision
                && write.values.iter().all(|it| self.fits(it.point, it.value)) =>
            {
                let open = &mut self.taking.surviving.open;
                open.push(Asked { write: write.clone(), came_at: now, heard_at: now, given: None });
                open.len() - 1
            }
            None => return None,
        };
        self.taking.surviving.open[at].heard_at = now;
        self.give_survivors_write(now, at);

        let Surviving { token, open, .. } = &self.taking.surviving;
        let given = open[at].given.as_ref()?;
        let is_over = *token != Some(given.id.epoch)
            || now - open[at].came_at >= PATIENCE + self.line.timing.cycle * 2;
        let is_awaited = given.awaited.iter().any(|&gateway| self.is_heard(now, gateway));
        (is_over || !is_awaited).then_some((given.id, given.base))
    }

    fn is_heard(&self, now: LocalTime, gateway: GatewayId) -> bool {
        self.tasks[gateway.index()].in_flight_for(now, &self.line.timing).is_some()
    }

    /// Makes overrides of the open write at this position, if that is due.
    fn give_survivors_write(&mut self, now: LocalTime, at: usize) {
        let asked = &self.taking.surviving.open[at];
        let (Some(epoch), None) = (self.taking.surviving.token, &asked.given) else { return };
        // The base must cover what the gateways' states have taken, and a new survivor has yet to fetch those.
        let is_fetching = |gateway: GatewayId| {
            self.is_heard(now, gateway) && !self.tasks[gateway.index()].is_followed_in(epoch)
        };
        if now - asked.came_at < PATIENCE && self.line.roster().gateway_ids().any(is_fetching) {
            return;
        }
        let (base, id) = (self.base_after(asked.write.after), self.taking.next_id(epoch));
        let Asked { write, given, .. } = &mut self.taking.surviving.open[at];
        let uses = |gateway: &GatewayId| {
            write.values.iter().any(|it| self.tasks[gateway.index()].uses(it.point))
        };
        let awaited = self.line.roster().gateway_ids().filter(uses).collect();
        *given = Some(Given { id, base, at: now, awaited });
        self.chains.note_write(write.values.iter().map(|it| (it.point, it.value)));
        for value in &write.values {
            self.taking.stops.note_write(now, value.point);
        }
        self.taking.has_changed = true;
    }
}
