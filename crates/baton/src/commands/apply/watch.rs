//! What a revision has done to a line's logic, which its plan cannot foresee.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail};
use baton_admin::apply::await_health;
use baton_admin::manifest::Manifest;
use baton_api::ProgramState;
use tokio::time::sleep;

use super::{Job, Work};

/// Gateways report on their devices once a second, and a program stops once an input has been bad for two.
const WATCH: Duration = Duration::from_secs(3);
const POINTS_PER_READ: usize = 5_000;

/// What a healthy line shows of the edit that it was given.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Shown {
    Sound,
    /// One of its programs is stopped by hand, so the new logic may not have run.
    Nothing,
}

impl Job {
    /// Fails unless the line stays healthy, and all that control goes by can still be computed.
    pub(super) async fn watch(&self, manifest: &Manifest) -> Result<Shown> {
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
        if let Some(point) = self.failed_calculation().await? {
            bail!(
                "{name} runs revision {number}, in which {point} has no value: look at what it divides by and reads, {remedy}"
            );
        }
        Ok(if self.stopped_programs().await?.is_empty() { Shown::Sound } else { Shown::Nothing })
    }

    /// What has failed at once, on a line that no other follows.
    pub(super) async fn harm(&self) -> Result<Vec<String>> {
        let mut harm = Vec::new();
        for program in self.stopped_programs().await? {
            if let (Some(why), Some(_)) = (program.stopped, program.line) {
                harm.push(format!("program {} has stopped: {why}", program.name));
            }
        }
        harm.extend(self.failed_calculation().await?.map(|it| format!("{it} has no value")));
        Ok(harm)
    }

    async fn stopped_programs(&self) -> Result<Vec<ProgramState>> {
        let mut programs: Vec<ProgramState> =
            self.line.any(async |copy| copy.get("/v1/programs").await).await?;
        programs.retain(|it| it.stopped.is_some());
        Ok(programs)
    }

    /// One that some block goes by, and that did not lack a value when the plan was made.
    async fn failed_calculation(&self) -> Result<Option<String>> {
        let (Work::Apply(proposal), line) = (&self.work, &self.file.line) else { return Ok(None) };
        let mut read = BTreeSet::new();
        for block in line.every_block() {
            read.extend(block.readings.iter().map(|it| it.point));
        }
        let mut names = Vec::new();
        for calculation in &line.calculations {
            let name = line.catalog.name(calculation.point);
            if read.contains(&calculation.point) && !proposal.had_no_value(&name) {
                names.push(name);
            }
        }
        for names in names.chunks(POINTS_PER_READ) {
            let readings = self.line.any(async |copy| copy.read(names).await).await?;
            if let Some((name, _)) = readings.points.into_iter().find(|it| it.1.value.is_none()) {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }
}
