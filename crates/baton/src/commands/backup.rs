//! `baton backup`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, bail, ensure};
use baton_admin::client::{CopyClient, Error, LineClient, Readings, State};
use baton_api::{Batch, KeptBatch};

use super::batch::text::unsaved_state;
use rayon::prelude::*;

use crate::backup::{self, Backup};
use crate::block_on;
use crate::points::patiently;
use crate::print::{self, Format};
use crate::target::Target;

/// Each costs its copy a catalog and a large read, and copies share machines.
const LINES_AT_ONCE: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    /// The JSON file to write, or for a whole plant a folder. A file that is there already is replaced only by a whole backup
    file: PathBuf,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (target, path) = (args.target.clone(), args.file.clone());
    let code = back_up(args)?;
    // The lines that it knows are better backed up than not.
    if path.is_dir() {
        target.check_misses_no_line()?;
    }
    Ok(code)
}

fn back_up(Args { file, target, format }: Args) -> Result<ExitCode> {
    let lines = target.each_line()?;
    if lines.len() == 1 && !file.is_dir() && !file.to_string_lossy().ends_with('/') {
        take(&target)?.inheriting_from(&file).write(&file, format)?;
        return Ok(ExitCode::SUCCESS);
    }
    ensure!(
        file.is_dir() || !file.exists() && file.extension().is_none_or(|it| it != "json"),
        "name a folder for the whole plant, or choose a line with --line"
    );
    // A line that is down must not cost the others their backups.
    let (mut written, mut failed) = (Vec::new(), Vec::new());
    let save = |(name, target): &(String, Target)| {
        let file = backup::file_in(&file, name);
        take(target)?.inheriting_from(&file).save(&file)
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(LINES_AT_ONCE).build()?;
    let outcomes: Vec<_> = pool.install(|| lines.par_iter().map(save).collect());
    for ((name, _), outcome) in lines.iter().zip(outcomes) {
        match outcome {
            Ok(report) => written.push(report),
            Err(error) => {
                print::error(format!("{name} has no new backup: {error:#}"));
                failed.push(name);
            }
        }
    }
    let (reports, texts): (Vec<_>, Vec<_>) = written.into_iter().unzip();
    format.report(&serde_json::json!({ "lines": reports, "failed": failed }), texts.join("\n"))?;
    Ok(if failed.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn take(target: &Target) -> Result<Backup> {
    block_on(async {
        let line = target.connect().await?;
        let copy = line.current_copy().await?;
        let catalog = copy.get("/v1/catalog?written=true").await?;
        let names = backup::names_in(&catalog);
        let idle_before = idle_units(copy).await?;
        let Readings { state, points, .. } = backup::read(copy, &names).await?;
        let used = points.into_iter().filter_map(|(name, it)| Some((name, backup::in_use(&it)?)));
        let points = BTreeMap::from_iter(used);
        ensure!(
            state == State::Serving,
            "copy {} is {}, so it may lack a saved write: bring back the absent copies, or keep its \
             values with `baton export`",
            copy.id(),
            if state == State::Survivor { "a survivor" } else { "provisional" }
        );
        let overrides = match patiently(async || copy.overrides().await).await {
            // An upgrade begins with a backup, from copies that have no such list.
            Err(Error::Refused { status: 404, .. }) => Vec::new(),
            listed => listed?,
        };
        if let Some(it) = overrides.first() {
            bail!(
                "control does not use the saved value of {}: choose between the two with `baton \
                 overrides`, or keep the values in use with `baton export`",
                it.point
            );
        }
        if let Some(name) = names.iter().find(|&&name| !points.contains_key(name)) {
            bail!("copy {} does not know the saved value of {name}: try again", copy.id());
        }
        let idle = &idle_units(copy).await? & &idle_before;
        let idle = idle.into_iter().map(|it| it.0).collect();
        let mut backup = Backup::now(&line, &catalog, points, idle).await?;
        for unit in patiently(async || copy.batch_units(1).await).await? {
            let last = unit.starting.or(unit.batches.first().map(|batch| batch.number));
            let last = last.unwrap_or(unit.next.saturating_sub(1));
            if last > 0 {
                backup.last_batches.insert(unit.unit, last);
            }
        }
        let retained = patiently(async || copy.retained().await).await?;
        ensure!(
            retained.confirmed,
            "no majority has confirmed what copy {} has of the programs' retained values: try again",
            copy.id()
        );
        backup.retained = retained.programs;
        let formulas = match patiently(async || copy.formulas().await).await {
            Err(Error::Refused { status: 404, .. }) => return Ok(backup),
            listed => listed?,
        };
        ensure!(
            formulas.confirmed,
            "no majority has confirmed what copy {} has of the formulas: try again",
            copy.id()
        );
        backup.formulas = formulas.formulas;
        if !patiently(async || copy.batch_units_ever(1).await).await?.is_empty() {
            backup.batches = ended_batches(&line).await?;
        }
        Ok(backup)
    })
}

/// All from one copy, which has all that the others do.
pub async fn ended_batches(line: &LineClient) -> Result<Vec<KeptBatch>> {
    let fetch = async |copy: &CopyClient| {
        let (mut batches, mut before) = (Vec::new(), None);
        loop {
            let page = patiently(async || copy.kept_batches(before.as_deref()).await).await?;
            if page.incomplete {
                return Err(Error::unavailable(
                    "it may lack ended batches, since it is still fetching them or its disk fails",
                ));
            }
            batches.extend(page.batches);
            before = page.next;
            if before.is_none() {
                if let Some(warning) = baton_api::MissingBatches::warning(&page.missing) {
                    crate::print::warning(format!("{}: {warning}", line.name()));
                }
                return Ok(batches);
            }
        }
    };
    line.any(fetch).await
}

/// The units that have no batch, each with the number of its last.
async fn idle_units(copy: &CopyClient) -> Result<BTreeSet<(String, Option<u32>)>> {
    let mut units = patiently(async || copy.batch_units(1).await).await?;
    units.retain(|it| it.batches.iter().all(Batch::has_ended) && unsaved_state(it).is_none());
    Ok(units.into_iter().map(|it| (it.unit, it.batches.first().map(|it| it.number))).collect())
}
