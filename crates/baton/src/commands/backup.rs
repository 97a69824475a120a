//! `baton backup`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, bail, ensure};
use baton_admin::client::State;

use crate::backup::{self, Backup};
use crate::block_on;
use crate::print::Format;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// The JSON file to write. One that is there already is replaced only by a whole backup
    file: PathBuf,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { file, target, format }: Args) -> Result<ExitCode> {
    let backup = block_on(async {
        let line = target.connect().await?;
        let copy = line.current_copy().await?;
        let catalog = copy.catalog().await?;
        let names = backup::names_in(&catalog);
        let (state, points) = backup::read(copy, &names).await?;
        ensure!(
            state == State::Serving,
            "copy {} is {}, so it may lack a saved write: bring back the absent copies, or keep its \
             values with `baton export`",
            copy.id(),
            if state == State::Survivor { "a survivor" } else { "provisional" }
        );
        if let Some(name) = names.iter().find(|&&name| !points.contains_key(name)) {
            bail!("copy {} does not know the saved value of {name}: try again", copy.id());
        }
        Ok(Backup::now(line.name(), points))
    })?;
    backup.write(&file, format)?;
    Ok(ExitCode::SUCCESS)
}
