//! `baton backup`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::{Result, bail, ensure};
use baton_admin::client::State;
use baton_admin::files;
use serde_json::json;

use crate::backup::{self, Backup, Purpose};
use crate::block_on;
use crate::points::warn_unless_serving;
use crate::print::{Format, count};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    /// The JSON file to write. One that is there already is replaced only by a whole backup, and by a survivor's only if it is one too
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
        let is_kept = |point: &&_| backup::purpose(point).is_some_and(|it| it != Purpose::Record);
        let names: Vec<_> = catalog.points.iter().filter(is_kept).map(|it| &*it.name).collect();
        let taken = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
        let (state, points) = backup::read(copy, &names).await?;
        ensure!(
            state != State::Provisional,
            "copy {} is provisional, so it may lack a saved write: bring back the absent copies",
            copy.id()
        );
        warn_unless_serving(state);
        if let Some(name) = names.iter().find(|&&name| !points.contains_key(name)) {
            bail!(
                "the survivor has restarted, and does not know the saved value of {name}: \
                 bring back a majority, or restore an earlier backup"
            );
        }
        let from_survivor = state == State::Survivor;
        ensure!(
            !from_survivor || may_take_a_survivors_backup(&file),
            "{} may have saved writes that the survivor lacks: give this backup a name of its own",
            file.display()
        );
        Ok(Backup { line: line.name().into(), taken, from_survivor, points })
    })?;
    files::write_named(&file, &backup)?;

    let Backup { line, points, .. } = backup;
    let text = format!(
        "Wrote {} of {line} to {}.",
        count(points.len(), "point", "points"),
        file.display()
    );
    format.report(&json!({ "line": line, "points": points.len(), "file": file }), text)?;
    Ok(ExitCode::SUCCESS)
}

fn may_take_a_survivors_backup(file: &Path) -> bool {
    let has_content = file.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
    !has_content || files::read_json(file, "a backup").is_ok_and(|it: Backup| it.from_survivor)
}
