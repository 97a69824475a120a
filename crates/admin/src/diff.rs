//! How a running line differs from some files: in what they declare, in its logic, and in its saved limits and tuning.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use baton_api::{State, WhatRuns};
use baton_logic::{Kind, Role, Scalar};
use baton_model::{Line, PointId, PointKind, Usage};
use serde::Serialize;
use tokio::task::spawn_blocking;

use crate::apply::{POINTS_PER_READ, kept};
use crate::client::{CopyClient, LineClient};
use crate::init::LineFile;
use crate::plan::{self, Change, Present};

/// What a line is compared with.
#[derive(Clone, Copy)]
pub enum Reference<'a> {
    /// The files that it runs, so that only saved values can differ.
    Itself,
    /// Files that could be applied to it.
    File(&'a LineFile),
    /// Those of this earlier revision.
    Revision(u64),
}

/// All that differs. It is shown as text by `Display`.
#[derive(Debug, Serialize)]
pub struct Difference {
    /// The number of the revision that the line runs.
    pub revision: u64,
    /// What a file would change, or what has changed since a revision.
    pub changes: Vec<Change>,
    /// Whether the files are the same, down to their comments.
    pub same_files: bool,
    /// The limits and tuning that were written to the line, and are not what the files say.
    pub drift: Vec<Drift>,
}

/// One of those.
#[derive(Debug, PartialEq, Serialize)]
pub struct Drift {
    /// Its tag.
    pub point: String,
    /// What control uses.
    pub now: f64,
    /// What the files say.
    pub file: f64,
}

impl Difference {
    /// Asks a copy of which a majority has just confirmed that it has every saved write.
    pub async fn of(dir: &Path, line: &LineClient, reference: Reference<'_>) -> Result<Self> {
        let copy = line.current_copy().await?;
        let WhatRuns { file, newest, .. } = copy.what_runs().await?;
        let newest = newest.and_then(|it| it.signed()?.deed());
        let running = file.or_else(|| Some(newest.as_ref()?.revision.clone()));
        let running = running.context("the copy's revision makes no sense")?;
        let ours = running.files();
        let theirs = match reference {
            Reference::Itself => ours.clone(),
            Reference::File(file) => file.files(),
            Reference::Revision(number) => {
                kept::files_of((dir, line.name()), &running, newest.as_ref(), number)?
            }
        };
        let same_files = ours == theirs;
        let [old, new] = match reference {
            Reference::Revision(_) => [theirs, ours.clone()],
            _ => [ours.clone(), theirs],
        };
        // Other lines are being asked meanwhile, so whatever parses takes a thread of its own.
        let changes =
            spawn_blocking(move || if same_files { Vec::new() } else { plan::changes(&old, &new) });
        let revision = running.number();
        let mut of_the_file = BTreeMap::new();
        let mut drift = None;
        if let Reference::File(file) = reference {
            of_the_file = limits_and_tuning(&file.line);
            drift = drifted(copy, revision, &of_the_file).await.ok();
        }
        // The file may have points that the line lacks, and only the line's own file tells which.
        let drift = match drift {
            Some(drift) => drift,
            None => {
                let parse = move || LineFile::of(ours).map(|file| limits_and_tuning(&file.line));
                let mut settings = spawn_blocking(parse).await??;
                for (point, value) in of_the_file {
                    settings.entry(point).and_modify(|ours| *ours = value);
                }
                drifted(copy, revision, &settings).await?
            }
        };
        Ok(Self { revision, changes: changes.await?, same_files, drift })
    }

    /// Whether nothing differs.
    pub fn is_none(&self) -> bool {
        self.same_files && self.drift.is_empty()
    }
}

/// Those of these settings that were written another value, on a line that runs this revision.
async fn drifted(
    copy: &CopyClient,
    revision: u64,
    settings: &BTreeMap<String, f64>,
) -> Result<Vec<Drift>> {
    let mut drift = Vec::new();
    for names in Vec::from_iter(settings.keys()).chunks(POINTS_PER_READ) {
        let readings = copy.read(names).await?;
        ensure!(
            readings.state == State::Serving,
            "no majority of its copies is serving, so what is saved is not known; `baton status` says more"
        );
        ensure!(readings.revision == revision, "a revision was applied meanwhile; run this again");
        for (point, reading) in readings.points {
            let is_written = Present::is_saved(&reading) || reading.beyond_saved().is_some();
            // Control keeps single precision, and a file's number may have more digits.
            if is_written
                && let Some(now) = reading.latest()
                && let Some(&file) = settings.get(&point)
                && now as f32 != file as f32
            {
                drift.push(Drift { point, now, file });
            }
        }
    }
    Ok(drift)
}

/// By tag, with the file's values. A point of the file's own is a limit if an interlock's or an alarm's expression reads it.
/// A number that a program takes may be one too.
fn limits_and_tuning(line: &Line) -> BTreeMap<String, f64> {
    let mut points = BTreeSet::<PointId>::new();
    let conditions = line.interlocks().map(|(_, condition)| condition);
    for condition in conditions.chain(line.alarms.iter().map(|alarm| &alarm.when)) {
        if condition.formula.is_some() {
            points.extend(condition.points());
        }
    }
    for (variable, point) in line.programs.iter().flat_map(|program| program.variables()) {
        let is_a_number = matches!(variable.kind, Kind::Scalar(scalar) if scalar != Scalar::Bool);
        if variable.role == Role::Input && is_a_number {
            points.insert(point);
        }
    }
    let catalog = &line.catalog;
    points.retain(|&it| {
        catalog.kind(it) == PointKind::Written && catalog.usage(it) == Usage::Setting
    });
    for control in &line.loops {
        points.remove(&control.points.setpoint);
        points.extend(control.tuning());
    }
    points.extend(line.calculations.iter().flat_map(|it| it.tuning()));
    points.extend(line.alarms.iter().flat_map(|it| it.tuning()));
    points.into_iter().map(|id| (catalog.name(id), catalog.initial(id))).collect()
}

impl fmt::Display for Difference {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut parts = Vec::new();
        if !self.changes.is_empty() {
            let rows = self.changes.iter().flat_map(|change| change.rows(usize::MAX));
            parts.push(format!("Changes:\n  {}", Vec::from_iter(rows).join("\n  ")));
        } else if !self.same_files {
            parts.push("Only comments or layout differ.".into());
        }
        if !self.drift.is_empty() {
            let row = |Drift { point, now, file }: &Drift| {
                format!("{point}: is {now}, and the file says {file}")
            };
            let rows = Vec::from_iter(self.drift.iter().map(row));
            parts.push(format!("Saved limits and tuning:\n  {}", rows.join("\n  ")));
        }
        if parts.is_empty() {
            return out.write_str("Nothing differs.");
        }
        out.write_str(&parts.join("\n\n"))
    }
}
