//! Writes that go round the log, and what the log says of them.

use baton_model::{
    LogPosition, Override, OverrideId, OverrideKind, OverrideMarks, PointId, Writes,
};

use super::Rig;

impl Rig {
    /// The holder takes a client's write without the log, with any mark that it leaves. Returns its overrides.
    pub fn go_round(&mut self, name: &str, value: f64) -> Vec<(PointId, Override)> {
        let point = self.id(name);
        let mut values = self.line.marks(|it| (it == point).then_some(value));
        values.push((point, value));
        let (id, base) = (OverrideId { epoch: self.epoch, count: self.cycles }, self.position());
        let mut all = Vec::new();
        for (point, value) in values {
            let is_stop = self.halts.stops(point, value);
            let kind = if is_stop { OverrideKind::Stop } else { OverrideKind::Setting };
            all.push((point, Override { id, value, base, kind }));
        }
        self.give(&all, true);
        all
    }

    /// The holder has these overrides: from writes that have just come, or else from its table.
    pub fn give(&mut self, all: &[(PointId, Override)], are_new: bool) {
        let date = are_new.then(|| self.date());
        for (settings, section) in self.settings.iter_mut().zip(&self.sections) {
            let dated = all.iter().map(|&(point, it)| (point, (it, date)));
            settings.set_overrides(section, &self.line.catalog, dated);
        }
    }

    /// The log says that these overrides are over.
    pub fn end(&mut self, all: &[(PointId, Override)]) {
        let ended = |it: Override| OverrideMarks { ended: it.id, ..OverrideMarks::default() };
        let marks = all.iter().map(|&(point, it)| (point, ended(it))).collect();
        self.counter += 1;
        self.tell(&Writes { marks, ..Writes::new(self.position(), Vec::new()) });
    }

    /// The log goes on from a copy that has none of its entries.
    pub fn reseed_from_nothing(&mut self) {
        self.view += 1 << LogPosition::RESEED_SHIFT;
        self.saved.clear();
        self.take_over();
    }

    /// The override that control uses for a point.
    pub fn override_of(&self, name: &str) -> Option<Override> {
        self.sections[0].override_of(&self.last[0].state, self.id(name))
    }
}
