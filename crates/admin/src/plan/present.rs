//! What a running line has said of itself.

use std::collections::BTreeMap;

use baton_api::ControlState;
use baton_model::{Line, Meanings, PointId, PointKind, Release};

use crate::client::{LineClient, Quality, Reading};

/// The state on which a revision is tried. The default is that of a line which does not run.
#[derive(Clone, Debug, Default)]
pub struct Present {
    /// By tag: each good reading or computed value, and each value that has been saved.
    /// A written point that has only the file's value is left out.
    pub values: BTreeMap<String, f64>,
    /// The saved values of the written points that have gone since.
    pub dormant: BTreeMap<String, f64>,
    /// What those meant.
    pub meanings: Meanings,
    /// Whether every copy is serving. If not, a point may have a value that is none of these.
    pub is_whole: bool,
    /// What its holder remembers.
    pub control: ControlState,
}

impl Present {
    /// Takes the readings of some of a line's points.
    pub fn note(&mut self, line: &Line, readings: impl IntoIterator<Item = (String, Reading)>) {
        let value = |(tag, reading): (String, Reading)| {
            let counts = match line.catalog.kind(line.catalog.find(&tag)?) {
                PointKind::Written => Self::is_saved(&reading),
                _ => reading.quality != Quality::Bad,
            };
            Some((tag, reading.latest().filter(|_| counts)?))
        };
        self.values.extend(readings.into_iter().filter_map(value));
    }

    /// Whether a written point has a value of its own, and not just the file's.
    fn is_saved(reading: &Reading) -> bool {
        let Some(version) = &reading.version else { return false };
        version.split('-').take(3).any(|part| part.contains(|digit| digit != '0'))
    }

    /// Takes the state of control under this revision, if a copy of our release drives the line.
    pub async fn ask_the_holder(&mut self, line: &LineClient, revision: u64) {
        let statuses = line.statuses().await.into_iter().flatten();
        let holder = statuses.max_by_key(|it| it.epoch).and_then(|it| it.holder);
        let Some(holder) = holder.and_then(|it| line.copy(&it).ok()) else { return };
        let fits =
            |it: &ControlState| it.release == Release::THIS.to_string() && it.revision == revision;
        self.control = holder.control_state().await.ok().filter(fits).unwrap_or_default();
    }

    pub(super) fn value(&self, line: &Line, id: PointId) -> Option<f64> {
        let point = line.catalog.point(id);
        let dormant =
            if point.kind == PointKind::Written { self.dormant.get(point.name) } else { None };
        dormant.or(self.values.get(point.name)).copied()
    }
}
