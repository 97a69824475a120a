//! Measures a plant under load and under faults, from outside, and audits the same run.
//!
//! The plant runs once, through one case after another. Nearly every figure is then worked out
//! from the records that the audit judges, so that no figure can come from a run that was not.

mod doses;
mod gateways;
mod loops;
mod measure;
mod options;
mod report;
mod stage;
mod strikes;
mod summary;
mod upgrade;

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use baton_admin::init;
use baton_audit::audit_paths_with;

pub use self::options::{Case, Options};
pub use self::report::Report;
use self::stage::Stage;
use crate::faults::Sandbox;
use crate::machine::JitterProbe;
use crate::rig::Rig;

/// Runs the benchmark with nodes started from `binary`, and tells `progress` of each step.
pub fn run(
    sandbox: &Sandbox,
    options: &Options,
    binary: &Path,
    progress: &dyn Fn(&str),
) -> Result<Report> {
    let cases = options.each_case();
    check(sandbox, options, &cases)?;
    let mut temporary = None;
    let dir = match &options.dir {
        Some(dir) => dir.as_path(),
        None => temporary.insert(tempfile::Builder::new().prefix("baton-bench-").tempdir()?).path(),
    }
    .to_owned();

    progress("starting the plant");
    let stalls_disks = cases.iter().any(|case| case.stalls_disks());
    let manifest = init::init(&dir, &options.plant, binary)?;
    let rig = Rig::start(sandbox, &dir, manifest, stalls_disks)?;
    let jitter_probe = JitterProbe::start();
    let run = Stage::set(&rig, &dir, options)?.play(&cases, progress)?;
    let lateness = jitter_probe.stop();
    drop(rig);

    progress("auditing");
    let measure = |records: &_, line: &_| measure::line(&run, records, line);
    let (audit, lines) = audit_paths_with(&[&dir], &crate::audit_options(), measure)?;
    let mut report = Report::new(options, &run, &lines, &lateness, audit);
    if let Some(path) = &options.samples {
        fs::write(path, report.samples_as_csv())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    if !report.is_clean() {
        report.records = Some(temporary.map_or(dir, tempfile::TempDir::keep));
    }
    Ok(report)
}

fn check(sandbox: &Sandbox, options: &Options, cases: &[Case]) -> Result<()> {
    let unplugs = cases.iter().find(|case| case.needs_two_networks());
    if let Some(case) = unplugs {
        ensure!(options.plant.networks == 2, "{case} needs --networks 2");
    }
    for case in cases {
        ensure!(options.plant.paired || !case.needs_pairs(), "{case} needs --paired");
        let has_machines = options.plant.machines.is_some();
        ensure!(has_machines || !case.needs_machines(), "{case} needs --machines 3");
    }
    let cuts = options.dead_gateway
        || unplugs.is_some()
        || cases.iter().any(|case| {
            case.failure().or(case.writers_fault()).is_some_and(|fault| fault.needs_sandbox())
        })
        || cases.iter().any(|case| case.needs_machines());
    if let Some(lack) = sandbox.lacks().filter(|_| cuts || options.network.conditions().is_some()) {
        bail!("{lack}; or leave the network alone, as `--case steady,kill,stall,handover` does");
    }
    ensure!(
        !options.dead_gateway || options.plant.gateways > 1,
        "--dead-gateway needs at least two gateways on each line"
    );
    if let Some(newer) = &options.upgrade_to {
        ensure!(newer.is_file(), "there is no {}: name a `baton` program", newer.display());
    }
    ensure!(
        !cases.iter().any(|case| case.is_of_upgrade())
            || !cases.iter().any(|case| case.stalls_disks()),
        "an upgrade and a stalled disk each start nodes in a way of their own: run them apart"
    );
    if let Some(dir) = &options.dir {
        let is_new = fs::read_dir(dir).map_or(true, |mut entries| entries.next().is_none());
        ensure!(is_new, "{} is not empty: a benchmark makes its own plant", dir.display());
    }
    Ok(())
}
