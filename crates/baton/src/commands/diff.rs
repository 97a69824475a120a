//! `baton diff`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use baton_admin::client::LineClient;
use baton_admin::init::LineFile;
use baton_admin::manifest::Manifest;
use baton_admin::plan::{Plan, Present};
use baton_files::layout::PlantDir;

use crate::print::{self, BOLD, Format, styled};
use crate::target::{find_line, manifest_in, plant_dir};
use crate::{block_on, points};

#[derive(clap::Args)]
pub struct Args {
    /// Edited copies of line files, or lists that name a template
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// The directory in which `baton init` ran [default: ./plant, or this directory if it is a plant]
    #[arg(short, long, value_name = "DIR", env = "BATON_PLANT")]
    plant: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { files, plant, format }: Args) -> Result<ExitCode> {
    let dir = plant_dir(plant.as_deref());
    let (manifest, mut plans, mut code) = (manifest_in(dir)?, BTreeMap::new(), ExitCode::SUCCESS);
    for new in LineFile::load_all(&files)? {
        match block_on(plan(dir, &manifest, &new, &files)) {
            Ok(plan) => _ = plans.insert(new.line.name, plan),
            Err(error) => {
                print::error(format!("{error:#}"));
                code = ExitCode::FAILURE;
            }
        }
    }
    let texts = plans.iter().map(|(line, plan)| format!("{}\n{plan}", styled(BOLD, line)));
    format.report(&serde_json::json!({ "lines": plans }), Vec::from_iter(texts).join("\n\n"))?;
    if plans.values().any(|plan| plan.settled().next().is_some()) {
        print::warning(
            "an edit settles no value: `baton set` those that no longer fit before you stop the line",
        );
    }
    if plans.values().any(|plan| !plan.changes.is_empty()) {
        print::remark(
            "This is what the edit itself does. To stop a line for it also puts its actuators in their safe state.",
        );
    }
    Ok(code)
}

async fn plan(dir: &Path, manifest: &Manifest, new: &LineFile, files: &[PathBuf]) -> Result<Plan> {
    let name = find_line(manifest, Some(&new.line.name))?;
    let (path, line) = (PlantDir::new(dir).line(name).config(), LineClient::new(manifest, name));
    let (old, copy) = (LineFile::load(&path)?, line.current_copy().await?);
    let (catalog, running) = (&old.line.catalog, copy.catalog().await?);
    let ours = catalog.ids().map(|id| catalog.point(id)).map(|it| (it.name, it.min, it.max));
    ensure!(
        files.iter().all(|it| it.canonicalize().ok() != path.canonicalize().ok())
            && ours.eq(running.points.iter().map(|it| (&*it.name, it.min, it.max))),
        "{} must be the file that {name} is running: leave it so, and edit a copy",
        path.display()
    );
    let readings =
        points::read(copy, &Vec::from_iter(running.points.iter().map(|it| &*it.name))).await?;
    points::warn_unless_serving(readings.state);
    let present = Present::of(&old.line, readings.points);
    let plan = Plan::between((&old.text, &old.line), (&new.text, &new.line), &present);
    // A stop resets all memory.
    Ok(Plan { resets: Vec::new(), ..plan })
}
