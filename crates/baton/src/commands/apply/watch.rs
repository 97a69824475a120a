//! What a revision has done to a line's logic, which its plan cannot foresee.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail};
use baton_admin::apply::{POINTS_PER_READ, await_health};
use baton_admin::files;
use baton_admin::manifest::Manifest;
use baton_api::ProgramState;
use baton_files::layout::PlantDir;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{Job, Work};

/// Gateways report on their devices once a second, and a program stops once an input has been bad for two.
const WATCH: Duration = Duration::from_secs(3);

/// What a healthy line shows of the edit that it was given.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shown {
    Sound,
    /// One of its programs is stopped by hand, or a calculation had no value before either. So the new logic may not have run.
    Nothing,
}

/// The calculations that lost their values with a revision. A later command cannot tell them from those that had none before.
#[derive(Serialize, Deserialize)]
struct Lost {
    revision: u64,
    points: BTreeSet<String>,
}

impl Job {
    /// Fails unless the line stays healthy, and all that control goes by can still be computed.
    pub(super) async fn watch(&self, dir: &Path, manifest: &Manifest) -> Result<Shown> {
        if matches!(self.work, Work::Apply(_)) {
            sleep(WATCH).await;
        }
        let (name, number) = (self.line.name(), self.number());
        let remedy = "and then apply again or `baton rollback`";
        if let Err(reasons) = await_health(manifest, name).await {
            let why = reasons.first().map(|it| format!(" ({it})")).unwrap_or_default();
            bail!(
                "{name} runs revision {number} and is not healthy{why}: see `baton status`, {remedy}"
            );
        }
        let lacking = self.without_a_value(&self.calculations()).await?;
        if let Some(point) = self.lost_among(dir, &lacking)?.first() {
            bail!(
                "{name} runs revision {number}, in which {point} has no value: look at what it divides by and reads, {remedy}"
            );
        }
        let has_run = lacking.is_empty() && self.stopped_programs().await?.is_empty();
        Ok(if has_run { Shown::Sound } else { Shown::Nothing })
    }

    /// What has failed at once, on a line that no other follows.
    pub(super) async fn harm(&self, dir: &Path) -> Result<Vec<String>> {
        let mut harm = Vec::new();
        for program in self.stopped_programs().await? {
            if let (Some(why), Some(_)) = (program.stopped, program.line) {
                harm.push(format!("program {} has stopped: {why}", program.name));
            }
        }
        let lacking = self.without_a_value(&self.calculations()).await?;
        harm.extend(self.lost_among(dir, &lacking)?.first().map(|it| format!("{it} has no value")));
        Ok(harm)
    }

    async fn stopped_programs(&self) -> Result<Vec<ProgramState>> {
        let mut programs: Vec<ProgramState> =
            self.line.any(async |copy| copy.get("/v1/programs").await).await?;
        programs.retain(|it| it.stopped.is_some());
        Ok(programs)
    }

    /// Call this just before it gets its revision. A line may have been idle, or just starting, when the plan was made.
    pub(super) async fn note_lacking_values(&self) -> Result<()> {
        if let Work::Apply(proposal) = &self.work {
            let mut names = self.calculations();
            names.retain(|name| proposal.had_no_value(name));
            _ = self.lacking.set(self.without_a_value(&names).await?);
        }
        Ok(())
    }

    /// Those of its file that some block goes by.
    fn calculations(&self) -> Vec<String> {
        let (line, mut read) = (&self.file.line, BTreeSet::new());
        for block in line.every_block() {
            read.extend(block.readings.iter().map(|it| it.point));
        }
        let used = line.calculations.iter().filter(|it| read.contains(&it.point));
        used.map(|it| line.catalog.name(it.point)).collect()
    }

    async fn without_a_value(&self, names: &[String]) -> Result<BTreeSet<String>> {
        let mut lacking = BTreeSet::new();
        for names in names.chunks(POINTS_PER_READ) {
            let readings = self.line.any(async |copy| copy.read(names).await).await?;
            for (name, reading) in readings.points {
                if reading.value.is_none() {
                    lacking.insert(name);
                }
            }
        }
        Ok(lacking)
    }

    /// Those that had a value before its revision. The plant's directory remembers them, until they have one again.
    fn lost_among(&self, dir: &Path, lacking: &BTreeSet<String>) -> Result<BTreeSet<String>> {
        let (path, revision) = (self.note_of_losses(dir), self.number());
        let points = match self.lacking.get() {
            Some(before) => lacking - before,
            None if path.exists() => {
                let noted: Lost = files::read_json(&path, "a note of lost values")?;
                if noted.revision == revision { lacking & &noted.points } else { BTreeSet::new() }
            }
            None => BTreeSet::new(),
        };
        if !points.is_empty() {
            files::write_json(&path, &Lost { revision, points: points.clone() })?;
        } else if path.exists() {
            std::fs::remove_file(&path)?;
        }
        Ok(points)
    }

    fn note_of_losses(&self, dir: &Path) -> PathBuf {
        PlantDir::new(dir).line(self.line.name()).path().join("lost-values.json")
    }
}
