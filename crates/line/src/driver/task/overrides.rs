//! What a section has to do with the writes that go round the log. Points have the newest revision's ids.

use baton_control::{Dated, State};
use baton_model::{Epoch, GatewayId, Halts, KeyId, LogPosition, OverrideId, PointId};

use super::Task;

impl Task {
    /// These are now all the overrides that we have for control, oldest first.
    pub fn set_overrides(&mut self, all: &[(PointId, Dated)]) {
        let own = Vec::from_iter(all.iter().filter_map(|it| Some((self.own_id(it.0)?, it.1))));
        self.settings.set_overrides(&self.section, &self.line.catalog, own);
        if let Some(next) = &mut self.successor {
            let catalog = &next.transition.new.catalog;
            next.settings.set_overrides(&next.section, catalog, all.iter().copied());
        }
    }

    pub fn gateway(&self) -> GatewayId {
        self.gateway
    }

    pub fn uses(&self, point: PointId) -> bool {
        self.own_id(point).is_some_and(|point| self.section.uses(point))
    }

    /// These overrides, and those that they replaced, are over: the sections have just been given their own entries.
    pub fn end_stops(&mut self, saved: &[(PointId, OverrideId)]) {
        for &(point, id) in saved {
            if let Some(own) = self.own_id(point) {
                self.settings.end_stop(&self.section, own, id);
            }
            if let Some(next) = &mut self.successor {
                next.settings.end_stop(&next.section, point, id);
            }
        }
    }

    /// The client's stop that a state holds of this point, unless that is over.
    pub fn standing_stop(&self, state: &State, point: PointId) -> Option<OverrideId> {
        self.settings.standing_stop(&self.section, state, self.own_id(point)?)
    }

    pub fn newest_halts(&self) -> &Halts {
        self.successor.as_ref().map_or(&self.halts, |it| &it.halts)
    }

    /// Whether this value stops nothing here. The gateway is offered it all the same, but may be away.
    pub fn is_spared_by(&self, point: PointId, value: f64) -> bool {
        self.own_id(point).is_none_or(|point| self.halts.spares(self.gateway, point, value))
    }

    /// Whether the state has passed a stop with this key, in an entry that this copy lacks.
    pub fn has_passed_unknown_stop(&self, key: KeyId) -> bool {
        let index = self.parent().and_then(|state| self.section.stop_with_key(state, key));
        index > Some(self.settings.newest().index)
    }

    /// Whether we have the state from which this epoch's steps go on.
    pub fn is_followed_in(&self, epoch: Epoch) -> bool {
        self.lineage.as_ref().is_some_and(|it| it.epoch == epoch)
    }

    /// The furthest entry that this copy or the section's state has.
    pub fn furthest(&self) -> LogPosition {
        let taken = self.parent().map(|state| self.section.furthest(state));
        taken.unwrap_or_default().max(self.settings.newest())
    }
}
