//! Drills: a plant of real processes goes through faults under the standard load, and is judged.
//!
//! Each line follows the steps on a thread of its own. Nothing is judged from inside a node: the
//! verdict comes from the gateways' logs, the clients' histories and the record of the faults.

mod claims;
mod line_run;
mod outcome;
mod plant_run;
mod points;
mod random;
mod roles;
mod scenario;
mod timeline;

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use baton_admin::init::PlantOptions;
use baton_admin::manifest::Manifest;
use baton_audit::Records;

pub use outcome::{Check, Outcome};
use plant_run::{Findings, PlantRun};
pub use roles::Who;
pub use scenario::{Change, Expectation, Grant, NAMED, Network, Scenario, Step};

use crate::faults::Sandbox;

/// What to run, and where.
pub struct Drill {
    /// The name to report it under.
    pub name: String,
    /// What it shows, in a sentence.
    pub about: String,
    /// What happens.
    pub script: Script,
    /// The network throughout. With none, it is healthy for steps and varies for random episodes.
    pub network: Option<Network>,
    /// The clients' requests, as a multiple of the standard load.
    pub load: u8,
    /// Whether each line also gets a recipe once a minute.
    pub has_recipe: bool,
    /// Whether random episodes befall a line that is being changed.
    pub has_changes: bool,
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
    Steps(Vec<Step>),
    /// Episodes drawn from the seed, for this long.
    Random(Duration),
}

impl Drill {
    /// Runs the drill to its end, and tells `progress` how it goes.
    pub fn run(&self, sandbox: &Sandbox, progress: &(dyn Fn(&str) + Sync)) -> Result<Outcome> {
        if let Some(lack) = sandbox.lacks() {
            let impairs = self.network.and_then(Network::conditions).is_some();
            let cuts = match &self.script {
                Script::Steps(steps) => steps.iter().any(Step::needs_sandbox),
                Script::Random(_) => false,
            };
            ensure!(!impairs && !cuts, "{} has network faults, and there is {lack}", self.name);
            progress(&format!("going on with no network faults or power cuts: there is {lack}"));
        }
        progress(&format!("starting the plant in {}, with seed {}", self.dir.display(), self.seed));
        let findings = PlantRun::start(self, sandbox, progress)?.run()?;
        progress("auditing the records");
        let outcome = self.judge(findings)?;
        let page = timeline::render(&outcome, &Manifest::load(&self.dir)?);
        fs::write(&outcome.timeline, page).context("cannot write the timeline")?;
        Ok(outcome)
    }

    fn judge(&self, findings: Findings) -> Result<Outcome> {
        let Findings { span: (from, until), mut checks, claims, .. } = findings;
        let judge_claims = |records: &Records, _: &_| -> Vec<_> {
            let of_line = claims.iter().filter(|(line, _)| *line == records.line);
            of_line.map(|(_, claim)| claim.check(records)).collect()
        };
        let (audit, judged) =
            baton_audit::audit_paths_with(&[&self.dir], &crate::audit_options(), judge_claims)?;
        checks.extend(judged.into_iter().flatten());
        checks.sort_by_key(|check| check.t);
        Ok(Outcome {
            passed: audit.is_clean() && checks.iter().all(|check| check.held),
            scenario: self.name.clone(),
            about: self.about.clone(),
            seed: self.seed,
            plant: self.plant.clone(),
            from,
            until,
            checks,
            traffic: findings.traffic,
            relay_late_ms: findings.relay_late_ms,
            idle_percent: findings.idle_percent,
            audit,
            timeline: self.dir.join("timeline.html"),
        })
    }
}
