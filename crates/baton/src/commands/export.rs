//! `baton export`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use baton_admin::client::CopyClient;
use baton_admin::files;

use crate::backup::{self, Backup};
use crate::print::{self, Format};
use crate::target::Target;
use crate::{block_on, last_known, points};

#[derive(clap::Args)]
pub struct Args {
    /// The JSON file to write. It replaces nothing but another export
    file: PathBuf,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { file, target, format }: Args) -> Result<ExitCode> {
    ensure!(
        is_free(&file),
        "{} is no export, and may have saved writes that this would lack: choose a name of its own",
        file.display()
    );
    let export = block_on(async {
        let line = target.connect().await?;
        let catalog = line.catalog().await?;
        let names = backup::names_in(&catalog);
        let read = async |copy: &CopyClient| points::read(copy, &names).await;
        // The best copy is asked first, and with none that is sure of its values any will do.
        drop(line.current_copy().await);
        let readings = match line.any(read).await {
            Ok(readings) => readings.points,
            Err(_) => line.any(async |copy| last_known::read_at(copy, &names).await).await?,
        };
        let points =
            readings.into_iter().filter_map(|(name, it)| Some((name, it.latest()?))).collect();
        let mut export = Backup::now(&line, &catalog, points, [].into()).await?;
        export.last_known = true;
        match line.any(async |copy| copy.retained().await).await {
            Ok(retained) => export.retained = retained.programs,
            Err(error) => {
                print::warning(format!("it lacks any retained values of programs: {error}"))
            }
        }
        Ok(export)
    })?;
    export.write(&file, format)?;
    print::warning("this is no backup: no majority has confirmed it, so it may lack saved writes");
    Ok(ExitCode::SUCCESS)
}

fn is_free(file: &Path) -> bool {
    let has_content = file.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
    !has_content || files::read_json(file, "an export").is_ok_and(|it: Backup| it.last_known)
}
