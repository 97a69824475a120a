//! `baton line`.

use std::collections::BTreeSet;
use std::env;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use baton_admin::credentials::{Credentials, lacking_files};
use baton_admin::init::{self, LineFile};
use baton_admin::manifest::{Manifest, Process};
use serde_json::json;

use crate::block_on;
use crate::print::{self, Format};
use crate::target::{find_line, plant_dir};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
    /// The directory in which `baton init` ran [default: ./plant, or this directory if it is a plant]
    #[arg(short, long, global = true, value_name = "DIR", env = "BATON_PLANT")]
    plant: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Add the lines of these files that the plant lacks. A running `baton up` starts them
    Add {
        /// Line files, or lists that name a template [default: one more line of a generated plant]
        #[arg(value_name = "FILE")]
        files: Vec<PathBuf>,
        /// Start those lines with the settings, modes and trips of these backups, one for each line
        #[arg(long, value_name = "FILE", num_args = 1..)]
        backup: Vec<PathBuf>,
        /// No line or gateway that is out of reach drives any of their devices
        #[arg(long)]
        isolated: bool,
    },
    /// Stop a line with its actuators in their safe state, and move its files aside
    Remove {
        /// Its name or number
        line: String,
        /// Do not ask
        #[arg(long)]
        yes: bool,
        /// Any device that is not seen to take the safe state has been made safe by hand
        #[arg(long)]
        isolated: bool,
    },
}

pub fn run(Args { step, plant, format }: Args) -> Result<ExitCode> {
    let dir = plant_dir(plant.as_deref());
    let plant = Credentials::open(dir, None)?;
    match step {
        Step::Add { files, backup, isolated } => add(plant, dir, &files, &backup, isolated, format),
        Step::Remove { line, yes, isolated } => remove(plant, &line, yes, isolated, format),
    }?;
    Ok(ExitCode::SUCCESS)
}

fn add(
    mut plant: Credentials,
    dir: &Path,
    files: &[PathBuf],
    backups: &[PathBuf],
    are_isolated: bool,
    format: Format,
) -> Result<()> {
    let known = plant.manifest().lines();
    let lines = if files.is_empty() {
        vec![init::generate_next(dir, &known)?]
    } else {
        LineFile::load_all(files)?
    };
    let (old, mut new): (Vec<_>, Vec<_>) =
        lines.into_iter().partition(|it| known.contains(&&*it.line.name));
    if let Some(file) =
        old.iter().find(|it| plant.manifest().copies(&it.line.name).next().is_none())
    {
        let name = &file.line.name;
        anyhow::bail!(
            "the removal of {name} is not finished: run `baton line remove {name}` first"
        );
    }
    for file in old.iter().filter(|it| it.check_against(dir).is_err()) {
        let name = &file.line.name;
        anyhow::ensure!(
            !new.is_empty(),
            "the plant has another {name}: rename this one, or change that with `baton apply`"
        );
        print::warning(format!(
            "{name} is left as it is, although it differs: `baton apply` changes it"
        ));
    }
    let names = Vec::from_iter(new.iter().map(|it| it.line.name.clone()));
    if new.is_empty() {
        return Ok(format.report(&json!({ "added": names }), "The plant has these lines already.")?);
    }
    super::init::prepare(&mut new, backups)?;
    block_on(plant.add_lines(&new, &env::current_exe()?, are_isolated))?;

    let tokens = Vec::from_iter(plant.common_tokens()?.into_keys());
    let processes = plant.manifest().processes.iter().filter(|it| names.contains(&it.line));
    warn_of_lacking_files(dir, plant.manifest(), processes.clone().filter(|it| it.is_node()));
    let hosts = BTreeSet::from_iter(processes.map(|it| it.address).filter(|_| init::is_split(dir)));
    let next = match hosts.is_empty() {
        true => "A running `baton up` starts what is new.".into(),
        false => super::init::next_steps(dir, &hosts),
    };
    let text =
        format!("Added {}, with the tokens of {}.\n{next}", names.join(", "), tokens.join(", "));
    Ok(format.report(&json!({ "added": names, "tokens": tokens, "hosts": hosts }), text)?)
}

pub fn warn_of_lacking_files<'a>(
    dir: &Path,
    manifest: &Manifest,
    new: impl Iterator<Item = &'a Process>,
) {
    for path in new.flat_map(|it| lacking_files(dir, manifest, it)) {
        print::warning(format!("provide {} before you start the new nodes", path.display()));
    }
}

fn remove(
    mut plant: Credentials,
    line: &str,
    yes: bool,
    are_isolated: bool,
    format: Format,
) -> Result<()> {
    let name = find_line(plant.manifest(), Some(line)).unwrap_or(line).to_owned();
    plant.check_removable(&name)?;
    let question = format!("Stop controlling {name}, and take it out of the plant?");
    print::confirm(yes, &question, "nothing was removed")?;
    let place = block_on(plant.remove_line(&name, are_isolated))?;
    let text = format!("Removed {name}. Its keys, disks and logs are in {}.", place.display());
    Ok(format.report(&json!({ "removed": name, "files": place }), text)?)
}
