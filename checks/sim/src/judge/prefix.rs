//! Every step's settings are those of a prefix of the log, and that prefix never shrinks. Only an override excuses
//! another value, and only one that a client has written and that no client's later entry has ended.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_control::{Route, Section, State, Step};
use baton_model::{
    Line, LogPosition, Override, OverrideId, OverrideKind, PointId, PointKind, Writer,
};
use baton_points::Notice;

use crate::revising::renamed;

/// No halt goes ahead in a section that is less far behind.
const LEAST_BEHIND: Duration = Duration::from_millis(500);

pub(super) struct Prefix {
    /// Those that control may change by itself.
    kept: BTreeSet<PointId>,
    /// Every write that any copy has applied.
    log: BTreeMap<(PointId, LogPosition), f64>,
    /// Those of them that clients have made in the ordinary way.
    clients_entries: BTreeSet<(PointId, LogPosition)>,
    /// The overrides that the log has saved, and where.
    saved_overrides: BTreeMap<(PointId, OverrideId), LogPosition>,
    /// The same, with those that a survivor runs on before they are committed.
    logged_overrides: BTreeMap<(PointId, OverrideId), LogPosition>,
    /// The values that clients have asked for.
    asked: BTreeSet<(PointId, u64)>,
    /// The values that may be in use out of their turn: a survivor's entries in doubt, and saved halts that go ahead.
    excused: BTreeSet<(PointId, u64)>,
    /// What each revision's file gives each written point.
    initial: BTreeMap<(PointId, u64), f64>,
}

impl Prefix {
    pub fn new(line: &Line) -> Self {
        let mut prefix = Self {
            kept: line.keepers().map(|it| it.0).collect(),
            log: BTreeMap::new(),
            clients_entries: BTreeSet::new(),
            saved_overrides: BTreeMap::new(),
            logged_overrides: BTreeMap::new(),
            asked: BTreeSet::new(),
            excused: BTreeSet::new(),
            initial: BTreeMap::new(),
        };
        prefix.add_revision(line, line);
        prefix
    }

    pub fn add_revision(&mut self, first: &Line, line: &Line) {
        let written = line.catalog.ids().filter(|&it| line.catalog.kind(it) == PointKind::Written);
        self.initial.extend(written.filter_map(|own| {
            Some(((renamed(own, line, first)?, line.revision.number), line.catalog.initial(own)))
        }));
    }

    pub fn write_begun(&mut self, values: &[(PointId, f64)]) {
        self.asked.extend(values.iter().map(|&(point, value)| (point, value.to_bits())));
    }

    pub fn told(&mut self, notice: &Notice) {
        if let Notice::Settings(writes) | Notice::Alone(writes) = notice {
            for &(point, it) in &writes.settings {
                if it.origin != OverrideId::default() {
                    self.logged_overrides.insert((point, it.origin), it.position);
                }
            }
        }
        match notice {
            Notice::Settings(writes) => {
                for &(point, it) in &writes.settings {
                    self.log.insert((point, it.position), it.value);
                    if it.origin != OverrideId::default() {
                        self.saved_overrides.insert((point, it.origin), it.position);
                    } else if it.writer != Writer::Control {
                        self.clients_entries.insert((point, it.position));
                    }
                }
            }
            Notice::Alone(writes) => {
                self.excused
                    .extend(writes.settings.iter().map(|&(point, it)| (point, it.value.to_bits())));
            }
            _ => {}
        }
    }

    /// A point's last write up to this position.
    pub fn last_write(&self, point: PointId, through: LogPosition) -> Option<(LogPosition, f64)> {
        let last = self.log.range((point, LogPosition::default())..=(point, through)).next_back();
        last.map(|(&(_, position), &value)| (position, value))
    }

    /// Whether a section that has taken the log up to here may still use this override.
    fn may_stand(&self, point: PointId, it: &Override, through: LogPosition) -> bool {
        let last_entry = self
            .clients_entries
            .range((point, LogPosition::default())..=(point, through))
            .next_back();
        // An entry that an earlier override has replaced in the log is over. Of two overrides the later counts.
        let earlier = self.logged_overrides.range((point, OverrideId::default())..(point, it.id));
        let replaced_at = earlier.map(|(_, &at)| at).filter(|&at| at <= through).max();
        let is_opposed = last_entry.is_some_and(|&(_, at)| at > it.base && Some(at) > replaced_at);
        let is_saved = self.saved_overrides.get(&(point, it.id)).is_some_and(|&at| at <= through);
        self.asked.contains(&(point, it.value.to_bits()))
            && !is_saved
            && (it.kind == OverrideKind::Stop || !is_opposed)
    }

    pub fn check(
        &mut self,
        [first, line]: [&Line; 2],
        section: &Section,
        step: &Step,
        [parent, next]: [&State; 2],
    ) -> Result<(), String> {
        for offer in step.offers.iter().filter(|it| it.route == Route::Ahead) {
            let point = renamed(section.point_of(offer), line, first);
            self.excused.extend(point.map(|it| (it, offer.setting.value.to_bits())));
            if section.behind(parent) < LEAST_BEHIND {
                return Err("let a halt go ahead too soon".into());
            }
        }
        let position = section.position(next).filter(|&it| Some(it) >= section.position(parent));
        let position = position.ok_or("went back in the log")?;
        for own in section.written_points() {
            let Some(point) = renamed(own, line, first).filter(|it| !self.kept.contains(it)) else {
                continue;
            };
            let last = self.last_write(point, position);
            let owed = last.map_or(line.catalog.initial(own), |it| line.catalog.as_used(own, it.1));
            let used = section.read(next, own).unwrap_or(f64::NAN);
            // A holder that is behind its state cannot tell an earlier file's value from a write that it lacks.
            let earlier = || self.initial.range((point, 0)..(point, line.revision.number));
            let may_be_written = last.is_none()
                && step.through.is_some_and(|it| Some(it) < section.position(parent))
                && earlier().any(|(_, &it)| line.catalog.as_used(own, it) == used)
                && section.read(parent, own) == Some(used);
            // A start uses up its amounts: control puts back the recipe's own, and saves that afterwards.
            let is_used_up = used == line.catalog.initial(own) && is_an_amount(line, own);
            let is_overridden = section.override_of(next, own).is_some_and(|it| {
                line.catalog.as_used(own, it.value) == used && self.may_stand(point, &it, position)
            });
            if used != owed
                && !is_overridden
                && !may_be_written
                && !is_used_up
                && !self.excused.contains(&(point, used.to_bits()))
            {
                let name = first.catalog.point(point).name;
                return Err(format!("has {used} for {name}, and the log {owed} at {position:?}"));
            }
        }
        Ok(())
    }
}

fn is_an_amount(line: &Line, point: PointId) -> bool {
    let recipes = line.batch_units.iter().flat_map(|unit| &unit.recipes);
    recipes.flat_map(|recipe| &recipe.parameters).any(|&(_, parameter)| parameter == point)
}
