//! A line's written points in a file, by name. Unlike a copy of a disk, it can be put back at any
//! time: its values come in as new writes, and it says nothing about epochs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Result, bail};
use baton_admin::client::{Catalog, CatalogPoint, CopyClient, Kind, LineClient, Reading, Readings};
use baton_admin::files;
use baton_api::{Formula, KeptBatch, RetainedByProgram};
use baton_files::batch_archive::BatchId;
use baton_model::Usage;
use baton_model::strict::distinct_keys;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};

use crate::points;
use crate::print::{Format, count};

/// How often a larger line is read again, before we give up hope of finding it at rest.
const REREADS: usize = 5;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Backup {
    pub line: String,
    pub taken: String,
    /// It is only an export, which no majority has confirmed. So is an earlier release's backup of a survivor.
    #[serde(default, alias = "from_survivor", skip_serializing_if = "std::ops::Not::not")]
    pub last_known: bool,
    #[serde(deserialize_with = "distinct_keys")]
    pub points: BTreeMap<String, f64>,
    /// The unit of each value that has one, or its name.
    #[serde(
        default,
        skip_serializing_if = "BTreeMap::is_empty",
        deserialize_with = "distinct_keys"
    )]
    pub meanings: BTreeMap<String, String>,
    /// The units that surely had no batch. In any other, a value that phases assign to may be a batch's.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub idle_units: BTreeSet<String>,
    /// The number of each unit's last batch. A line that is made from this goes on from there.
    #[serde(
        default,
        skip_serializing_if = "BTreeMap::is_empty",
        deserialize_with = "distinct_keys"
    )]
    pub last_batches: BTreeMap<String, u32>,
    /// By program: its `RETAIN` and `PERSISTENT` variables.
    #[serde(
        default,
        skip_serializing_if = "BTreeMap::is_empty",
        deserialize_with = "distinct_keys"
    )]
    pub retained: BTreeMap<String, RetainedByProgram>,
    /// Those of every recipe.
    #[serde(
        default,
        skip_serializing_if = "Vec::is_empty",
        deserialize_with = "distinct_formulas"
    )]
    pub formulas: Vec<Formula>,
    /// The record of every batch that has ended.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub batches: Vec<KeptBatch>,
}

fn distinct_formulas<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Formula>, D::Error> {
    let (all, mut seen) = (Vec::<Formula>::deserialize(from)?, BTreeSet::new());
    if let Some(it) = all.iter().find(|it| !seen.insert((&it.unit, &it.recipe, &it.name))) {
        return Err(D::Error::custom(format!("give formula {:.80} only once", it.name)));
    }
    Ok(all)
}

impl Backup {
    pub async fn now(
        line: &LineClient,
        catalog: &Catalog,
        mut points: BTreeMap<String, f64>,
        idle_units: BTreeSet<String>,
    ) -> Result<Self> {
        let taken = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
        // A trip is named after its interlock's text, and no restore writes one of those.
        let (trips, meant): (Vec<_>, Vec<_>) =
            catalog.points.iter().partition(|it| usage(it) == Some(Usage::Trip));
        // It has only those that stand, so it can never release one.
        for trip in trips {
            if points.get(&trip.name) == Some(&0.0) {
                points.remove(&trip.name);
            }
        }
        // A recipe's own amounts are in the line's file, which may have others by the time of a restore.
        for point in &meant {
            if points.get(&point.name).copied() == point.in_recipe {
                points.remove(&point.name);
            }
        }
        let meanings = meant.into_iter().filter_map(|it| {
            Some((it.name.clone(), meaning(it, *points.get(&it.name)?).to_owned()))
        });
        let meanings = meanings.filter(|it| !it.1.is_empty()).collect();
        Ok(Self {
            line: line.name().into(),
            taken,
            last_known: false,
            points,
            meanings,
            idle_units,
            last_batches: BTreeMap::new(),
            retained: BTreeMap::new(),
            formulas: Vec::new(),
            batches: Vec::new(),
        })
    }

    /// It has no amount that was its recipe's own. That stands for whatever the recipe now has.
    pub fn add_recipes_amounts(&mut self, catalog: &Catalog) {
        for point in &catalog.points {
            if let Some(in_recipe) = point.in_recipe {
                self.points.entry(point.name.clone()).or_insert(in_recipe);
            }
        }
    }

    /// Refuses a value that would now stand for something else.
    pub fn check_meaning(&self, point: &str, now: &str) -> Result<(), String> {
        match self.meanings.get(point) {
            Some(then) if then != now => {
                Err(format!("that meant `{then}` at the backup, and would now mean `{now}`"))
            }
            _ => Ok(()),
        }
    }

    /// Takes over the ended batches that the line has lost, from the backup in the `file` that this one is to replace.
    pub fn inheriting_from(mut self, file: &Path) -> Self {
        let earlier = file.is_file().then(|| files::read_json::<Self>(file, "a backup").ok());
        let Some(earlier) = earlier.flatten().filter(|it| it.line == self.line) else {
            return self;
        };
        let lost = Vec::from_iter(lacked_by(&self.batches, &earlier.batches));
        if !lost.is_empty() {
            let batches = count(lost.len(), "ended batch", "ended batches");
            crate::print::warning(format!(
                "{} has lost {batches}, which this backup takes over from the last",
                self.line
            ));
        }
        for (BatchId { unit, number, .. }, batch) in lost {
            let last = self.last_batches.entry(unit).or_default();
            *last = number.max(*last);
            self.batches.push(batch.clone());
        }
        self
    }

    /// Writes it to a file, and says so.
    pub fn write(&self, file: &Path, format: Format) -> Result<()> {
        let (report, text) = self.save(file)?;
        Ok(format.report(&report, text)?)
    }

    /// Writes it to a file. Returns what to say of that, to a program and to a person.
    pub fn save(&self, file: &Path) -> Result<(serde_json::Value, String)> {
        files::write_named(file, self)?;
        let (line, points) = (&self.line, self.points.len());
        let text =
            format!("Wrote {} of {line} to {}.", count(points, "point", "points"), file.display());
        Ok((serde_json::json!({ "line": line, "points": points, "file": file }), text))
    }
}

/// Those of `all` of which `present` has no edition.
pub fn lacked_by<'a>(
    present: &[KeptBatch],
    all: &'a [KeptBatch],
) -> impl Iterator<Item = (BatchId, &'a KeptBatch)> + use<'a> {
    let id = |batch: &KeptBatch| Some(BatchId::parse(&batch.name)?.0);
    let present = BTreeSet::from_iter(present.iter().filter_map(id));
    all.iter().filter_map(move |it| Some((id(it).filter(|id| !present.contains(id))?, it)))
}

/// A backup's amount was written for one batch, which may have been made since.
pub fn warn_of_amount(point: &str, value: f64, in_recipe: f64) {
    if value != in_recipe {
        crate::print::warning(format!(
            "the next batch gets {point} = {value}, and not its recipe's {in_recipe}; \
             undo that with `baton set {point}={in_recipe}`"
        ));
    }
}

/// A value's name, or else its unit.
pub fn meaning(point: &CatalogPoint, value: f64) -> &str {
    point.names().find(|it| f64::from(it.0) == value).map_or(&point.unit, |it| it.1)
}

/// A line's file in the backup of a whole plant.
pub fn file_in(folder: &Path, line: &str) -> PathBuf {
    folder.join(format!("{line}.json"))
}

/// The points that a backup has.
pub fn names_in(catalog: &Catalog) -> Vec<&str> {
    let is_kept = |point: &&_| usage(point).is_some_and(|it| it != Usage::Record);
    catalog.points.iter().filter(is_kept).map(|point| &*point.name).collect()
}

/// What a written point is for.
pub fn usage(point: &CatalogPoint) -> Option<Usage> {
    point.usage.or_else(|| (point.kind == Kind::Written).then(|| usage_in_0_2(point)))
}

/// An upgrade begins with a backup, from copies whose catalog does not say. These are all the names that they have.
fn usage_in_0_2(point: &CatalogPoint) -> Usage {
    match point.name.split_once('.').map(|(_, end)| end) {
        _ if point.steers_program => Usage::Setting,
        None | Some("SP" | "RATIO" | "RAMP" | "GAIN" | "TI" | "TD" | "FF") => Usage::Setting,
        Some("LIMIT" | "DEADBAND" | "ONDELAY" | "OFFDELAY" | "LAG" | "LEAD" | "DELAY") => {
            Usage::Setting
        }
        Some("MODE" | "MAN" | "CMD") => Usage::Mode,
        Some("TRIP") => Usage::Trip,
        Some(_) => Usage::Record,
    }
}

/// These points at one moment. `copy` is the line's [current one](baton_admin::client::LineClient::current_copy).
pub async fn read(copy: &CopyClient, names: &[&str]) -> Result<Readings> {
    let read = async || Ok(points::read(copy, names).await?);
    if points::parts_of(names).len() > 1 { at_rest(read).await } else { read().await }
}

/// The setting that control uses, unless that is only last known.
pub fn in_use(reading: &Reading) -> Option<f64> {
    reading.beyond_saved().or(reading.value)
}

/// A batch that is written between two parts of a reading is caught in part. Versions never go back, so
/// two readings that agree show the line as it was in between.
async fn at_rest(mut read: impl AsyncFnMut() -> Result<Readings>) -> Result<Readings> {
    let is_same = |(a, b): (&Reading, &Reading)| {
        (&a.version, a.beyond_saved()) == (&b.version, b.beyond_saved())
    };
    let mut last = read().await?;
    for _ in 0..REREADS {
        let next = read().await?;
        if last.points.values().zip(next.points.values()).all(is_same) {
            return Ok(next);
        }
        last = next;
    }
    bail!("the line is too large to read at one moment, and its settings keep changing: try again")
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// What is taken from a line at which each reading finds the next of these versions.
    fn taken_from(versions: impl IntoIterator<Item = u8>) -> Result<Option<f64>> {
        let mut readings = versions.into_iter().map(|version| {
            let point =
                json!({"value": version, "version": version.to_string(), "quality": "good"});
            serde_json::from_value(json!({"state": "serving", "points": {"A": point}})).unwrap()
        });
        let taken = crate::block_on(at_rest(async || Ok(readings.next().unwrap())))?;
        Ok(taken.points["A"].value)
    }

    fn backup_with(more: &str) -> serde_json::Result<Backup> {
        serde_json::from_str(&format!(r#"{{"line": "bar", "taken": "", "points": {{}}, {more}}}"#))
    }

    #[test]
    fn a_backup_with_anything_twice_is_refused() {
        let formula = serde_json::to_string(&Formula::default()).unwrap();
        let program = r#""P": {"time_ms": 0, "variables": {"A": "1"}}"#;
        backup_with(&format!(r#""formulas": [{formula}], "retained": {{{program}}}"#)).unwrap();
        for twice in [
            format!(r#""formulas": [{formula}, {formula}]"#),
            format!(r#""formulas": [{}]"#, formula.replacen("{}", r#"{"A": 1, "A": 2}"#, 1)),
            format!(r#""retained": {{{program}, {program}}}"#),
            format!(r#""retained": {{{}}}"#, program.replace(r#""A""#, r#""A": "2", "A""#)),
            r#""last_batches": {"T": 1, "T": 2}"#.into(),
        ] {
            let error = backup_with(&twice).err().expect(&twice).to_string();
            assert!(error.contains("only on"), "{twice}: {error}");
        }
    }

    #[test]
    fn a_backup_takes_over_the_batches_that_its_line_has_lost() {
        let with = |names: &[&str]| {
            let batches = names.iter().map(|name| json!({ "name": name, "packed": "" }));
            backup_with(&format!(r#""batches": {}"#, json!(Vec::from_iter(batches)))).unwrap()
        };
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("nightly.json");
        with(&["T.2.20.9.final", "T.1.10.5.draft"]).save(&file).unwrap();
        let next = with(&["T.1.10.6.final"]).inheriting_from(&file);
        let names = Vec::from_iter(next.batches.iter().map(|it| &*it.name));
        assert_eq!((names, next.last_batches["T"]), (vec!["T.1.10.6.final", "T.2.20.9.final"], 2));
        let others = Backup { line: "other".into(), ..with(&[]) }.inheriting_from(&file);
        assert!(others.batches.is_empty());
    }

    #[test]
    fn a_line_that_takes_several_requests_is_read_until_two_readings_agree() {
        assert_eq!(taken_from([1, 2, 3, 3, 4]).unwrap(), Some(3.0));
        assert!(taken_from(1..).is_err());
    }
}
