//! Measures a plant under load and under faults, from outside, and audits the same run.
//!
//! The plant runs once, through one case after another. Nearly every figure is then worked out
//! from the records that the audit judges, so that no figure can come from a run that was not.

mod loops;
mod measure;
mod options;
mod report;
mod rollout;
mod stage;
mod strikes;
mod summary;
mod upgrade;

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use baton_admin::init;
use baton_audit::audit_paths_with;

use self::measure::Requests;
pub use self::options::{Case, Options};
pub use self::report::Report;
use self::stage::Stage;
use crate::clock;
use crate::faults::Sandbox;
use crate::machine::{JitterProbe, Start};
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
    let stalls_disks = cases.iter().any(|c| matches!(c, Case::DiskStall | Case::DiskStallAll));
    let manifest = init::init(&dir, &options.plant, binary)?;
    let launched = clock::now();
    let rig = Rig::start(sandbox, &dir, manifest, stalls_disks)?;
    let start = Start::ends_now(launched, &rig.supervisor);
    let jitter_probe = JitterProbe::start();
    let run = Stage::set(&rig, &dir, options)?.play(&cases, progress)?;
    let lateness = jitter_probe.stop();
    drop(rig);

    progress("auditing");
    let measure =
        |records: &_, line: &_| (measure::line(&run, records, line), Requests::of(records));
    let (audit, lines) = audit_paths_with(&[&dir], &Default::default(), measure)?;
    let (lines, requests): (Vec<_>, Requests) = lines.into_iter().unzip();
    let mut report = Report::new(options, start, &run, &lines, &lateness, requests, audit);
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
    let cuts = options.dead_gateway
        || cases.iter().any(|case| case.failure(0).is_some_and(|fault| fault.needs_sandbox()));
    if let Some(lack) = sandbox.lacks().filter(|_| cuts || options.network.conditions().is_some()) {
        bail!("{lack}; or leave the network alone, as `--case steady,kill,stall,handover` does");
    }
    if let Some((case, flag)) = cases.iter().find_map(|it| Some((it, it.lacks(&options.plant)?))) {
        bail!("the case {case} needs {flag}");
    }
    ensure!(
        !(options.dead_gateway && options.plant.paired),
        "--dead-gateway is for single gateways: leave out --paired"
    );
    ensure!(
        !options.dead_gateway || options.plant.gateways > 1,
        "--dead-gateway needs at least two gateways on each line"
    );
    if let Some(dir) = &options.dir {
        let is_new = fs::read_dir(dir).map_or(true, |mut entries| entries.next().is_none());
        ensure!(is_new, "{} is not empty: a benchmark makes its own plant", dir.display());
    }
    Ok(())
}
