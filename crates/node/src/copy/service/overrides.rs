//! The overrides that the log has listed.

use baton_api::{ListedOverride, OverrideSide};
use baton_model::OverrideKind;

use super::points::open_state;
use super::{Refusal, Service};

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
