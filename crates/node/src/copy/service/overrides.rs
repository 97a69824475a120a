//! The overrides that the log has listed.

use baton_api::{ListedOverride, OverrideSide};
use baton_control::codes;
use baton_model::{Line, OverrideKind, PointId, Settlement};

use super::points::open_state;
use super::{Refusal, Service};
use crate::copy::point_thread::PointThread;

impl Service {
    /// By their points' names.
    pub fn overrides(&self) -> Result<Vec<ListedOverride>, Refusal> {
        let listed = self.look(|thread, now| {
            open_state(thread, now)?;
            let (line, overrides) = (&thread.line, thread.replica.overrides());
            let points = Vec::from_iter(overrides.iter().map(|&(point, _)| point));
            let readings = thread.replica.read(now, &points)?;
            let mut listed = Vec::new();
            for ((point, it), reading) in overrides.into_iter().zip(readings) {
                let side = |value| {
                    let value = line.catalog.as_used(point, value);
                    let is_order = line.gateway_ordered_by(point, value).is_some();
                    OverrideSide { value, is_order }
                };
                listed.push(ListedOverride {
                    point: line.catalog.name(point).to_string(),
                    in_use: side(it.value),
                    saved: side(reading.value.unwrap_or(thread.replica.saved_value(point))),
                    version: reading.version.map(|version| version.to_string()),
                    is_stop: it.kind == OverrideKind::Stop,
                    epoch: it.id.epoch.0,
                });
            }
            listed.sort_by(|a, b| a.point.cmp(&b.point));
            Ok(listed)
        });
        listed.map_err(|error| self.refusal(error))
    }
}

/// A revision is planned from the saved values, so it may not change a point of which control uses another.
pub(super) fn check_untouched(
    thread: &PointThread,
    next: &Line,
    settled: &[Settlement],
) -> Result<(), Refusal> {
    let meaning = |line: &Line, point: PointId| {
        (line.catalog.unit(point).to_owned(), line.catalog.span(point), codes::names(line, point))
    };
    for (point, _) in thread.replica.overrides() {
        let name = thread.line.catalog.name(point).to_string();
        let later = next.catalog.find(&name).map(|point| meaning(next, point));
        if later != Some(meaning(&thread.line, point)) || settled.iter().any(|it| it.point == name)
        {
            return Err(Refusal::Conflict(format!(
                "this revision changes {name}, whose saved value control does not use; nothing was \
                 changed. Keep or drop its override with `baton overrides`, and apply again"
            )));
        }
    }
    Ok(())
}
