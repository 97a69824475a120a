//! Drills: a plant of real processes goes through faults under the standard load, and is judged.
//!
//! Each line follows the steps on a [`track`] of its own. Nothing is judged from inside a node: the
//! verdict comes from the gateways' logs, the clients' histories and the record of the faults.

mod cast;
mod claims;
mod outcome;
mod random;
mod scenario;
mod stage;
mod timeline;
mod track;

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use baton_audit::Records;

pub use cast::Who;
pub use outcome::{Check, Outcome};
pub use scenario::{Expectation, Grant, NAMED, Network, Scenario, Step};
use stage::{Findings, Stage};

use crate::faults::Sandbox;
use crate::init::PlantOptions;
use crate::manifest::Manifest;

/// What to run, and where.
pub struct Drill {
    /// The name to report it under.
    pub name: String,
    /// What happens.
    pub script: Script,
    /// The seed of all that is left to chance, except the machine's own timing.
    pub seed: u64,
    /// The plant.
    pub plant: PlantOptions,
    /// A new directory, for the plant and its records.
    pub dir: PathBuf,
    /// The program under test.
    pub binary: PathBuf,
}

/// What happens in a drill.
pub enum Script {
    /// These steps, on every line.
    Scenario(Scenario),
    /// Episodes drawn from the seed, for this long.
    Random(Duration),
}

impl Drill {
    /// Runs the drill to its end, and tells `progress` how it goes.
    pub fn run(&self, sandbox: &Sandbox, progress: &(dyn Fn(&str) + Sync)) -> Result<Outcome> {
        match (sandbox.lacks(), &self.script) {
            (Some(lack), Script::Scenario(scenario)) if scenario.needs_sandbox() => {
                bail!("{} has network faults, and there is {lack}", self.name)
            }
            (Some(lack), Script::Random(_)) => {
                progress(&format!("leaving out network faults and power cuts: there is {lack}"));
            }
            _ => {}
        }
        progress(&format!("starting the plant in {}, with seed {}", self.dir.display(), self.seed));
        let findings = Stage::set(self, sandbox, progress)?.play()?;
        progress("auditing the records");
        let outcome = self.judge(findings)?;
        let page = timeline::render(&outcome, &Manifest::load(&self.dir)?);
        fs::write(&outcome.timeline, page).context("cannot write the timeline")?;
        Ok(outcome)
    }

    fn judge(&self, findings: Findings) -> Result<Outcome> {
        let Findings { span: (from, until), mut checks, claims, traffic } = findings;
        let judge_claims = |records: &Records, _: &_| -> Vec<_> {
            let of_line = claims.iter().filter(|(line, _)| *line == records.line);
            of_line.map(|(_, claim)| claim.check(records)).collect()
        };
        let (audit, judged) =
            baton_audit::audit_paths_with(&[&self.dir], &Default::default(), judge_claims)?;
        checks.extend(judged.into_iter().flatten());
        checks.sort_by_key(|check| check.t);
        Ok(Outcome {
            passed: audit.is_clean() && checks.iter().all(|check| check.held),
            scenario: self.name.clone(),
            about: match &self.script {
                Script::Scenario(scenario) => scenario.about.clone(),
                Script::Random(_) => "Faults drawn from the seed, and no line may be stuck".into(),
            },
            seed: self.seed,
            plant: self.plant.clone(),
            from,
            until,
            checks,
            traffic,
            audit,
            timeline: self.dir.join("timeline.html"),
        })
    }
}
