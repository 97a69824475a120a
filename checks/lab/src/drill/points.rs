//! What a scenario expects of a line's points.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use baton_admin::client::{CopyClient, Quality};
use serde::Deserialize;

/// Computed points are single precision, and are published only when they have moved a little.
const SLACK: f64 = 0.05;

/// Points by name, each with a value or a range.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Wanted(pub(super) BTreeMap<String, Range>);

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(untagged, expecting = "expected a number, or [low, high]")]
pub(super) enum Range {
    About(f64),
    Between(f64, f64),
}

impl Wanted {
    /// Where a ramp that stood at `from` must be after `span`. It may pause during a takeover.
    pub(super) fn along_ramp(point: &str, from: f64, per_min: f64, span: Duration) -> Self {
        let way = per_min * span.as_secs_f64() / 60.0;
        let (least, most) = (from + way / 2.0, from + way + SLACK.copysign(way));
        Self([(point.to_owned(), Range::Between(least.min(most), least.max(most)))].into())
    }

    /// What is not as wanted at this copy. Only a good value can be.
    pub(super) async fn misses_at(&self, copy: &CopyClient) -> Vec<String> {
        let readings = match copy.read(&Vec::from_iter(self.0.keys())).await {
            Ok(readings) => readings.points,
            Err(error) => return vec![format!("{}: {error}", copy.id())],
        };
        let misses = self.0.iter().filter_map(|(name, range)| {
            let good = readings.get(name).filter(|reading| reading.quality == Quality::Good);
            let value = good.and_then(|reading| reading.value);
            let is_met = value.is_some_and(|value| range.contains(value));
            (!is_met).then(|| format!("{}: {name} is {value:?}", copy.id()))
        });
        misses.collect()
    }
}

impl Range {
    fn contains(self, value: f64) -> bool {
        match self {
            Self::About(wanted) => (value - wanted).abs() <= SLACK,
            Self::Between(low, high) => (low..=high).contains(&value),
        }
    }
}

impl fmt::Display for Wanted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let each = self.0.iter().map(|(name, range)| match range {
            Range::About(value) => format!("{name} at {value}"),
            Range::Between(low, high) => format!("{name} from {low:.2} to {high:.2}"),
        });
        f.write_str(&each.collect::<Vec<_>>().join(", "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ramp_may_pause_but_not_stop_or_jump() {
        for sign in [1.0, -1.0] {
            let wanted = Wanted::along_ramp("SP", 50.0, sign * 2.0, Duration::from_secs(30));
            let fits = [0.0, 0.9, 1.0, 1.2].map(|way| wanted.0["SP"].contains(50.0 + sign * way));
            assert_eq!(fits, [false, true, true, false]);
        }
    }
}
