//! A line's written points in a file, by name. Unlike a copy of a disk, it can be put back at any
//! time: its values come in as new writes, and it says nothing about epochs.

use std::collections::BTreeMap;

use anyhow::Result;
use baton_admin::client::{CatalogPoint, CopyClient, Kind};
use serde::{Deserialize, Serialize};

use crate::points;

/// A batch that is written between two reads is caught in part, so any usual line is read in one. This
/// many of the longest names fit in a request.
const POINTS_AT_ONCE: usize = 25_000;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Backup {
    pub line: String,
    pub taken: String,
    pub points: BTreeMap<String, f64>,
}

/// What it means to give a written point an old value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// A setpoint, a recipe or tuning.
    Setting,
    /// A loop's mode or manual output, or a motor's command: this can start machinery.
    Mode,
    /// A trip, an alarm or their journal. An old value would be a lie, and could release a latch.
    Record,
}

/// Only the points of blocks have a dot in their names.
pub fn purpose(point: &CatalogPoint) -> Option<Purpose> {
    (point.kind == Kind::Written).then(|| match point.name.split_once('.').map(|(_, end)| end) {
        None | Some("SP" | "RATIO" | "RAMP" | "GAIN" | "TI" | "TD") => Purpose::Setting,
        Some("MODE" | "MAN" | "CMD") => Purpose::Mode,
        Some(_) => Purpose::Record,
    })
}

/// The settings that control uses, leaving out any that are only last known. `copy` is the line's
/// [current one](baton_admin::client::LineClient::current_copy).
pub async fn read(copy: &CopyClient, names: &[&str]) -> Result<BTreeMap<String, f64>> {
    let readings = points::read_in_parts(copy, names, POINTS_AT_ONCE).await?;
    points::warn_unless_serving(readings.state);
    Ok(readings
        .points
        .into_iter()
        .filter_map(|(name, it)| Some((name, it.unsaved.or(it.value)?)))
        .collect())
}
