//! `baton tags`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use baton_admin::files;
use baton_admin::sheets::{self, CHANNELS, Import, Rows, TAGS};
use baton_model::read_text;

use crate::print::{self, Format};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
}

#[derive(clap::Subcommand)]
enum Verb {
    /// Print a line's points, sensors and actuators as CSV
    Export {
        /// The line's file
        file: PathBuf,
        /// Print its devices' inputs and outputs instead
        #[arg(long)]
        channels: bool,
    },
    /// Add and change tags and channels in a line's file, keeping its comments
    Import {
        /// The line's file. It is changed only if it then passes `baton check`
        file: PathBuf,
        /// A sheet of tags, a sheet of channels, or both
        #[arg(value_name = "CSV", required = true)]
        sheets: Vec<PathBuf>,
        /// Also remove whatever is in no row
        #[arg(long)]
        remove: bool,
        /// Only say what would change
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        format: Format,
    },
}

pub fn run(Args { verb }: Args) -> Result<ExitCode> {
    match verb {
        Verb::Export { file, channels } => {
            let sheet = if channels { &CHANNELS } else { &TAGS };
            print::line(sheets::export(&read_text(&file)?, sheet)?.trim_end())?;
        }
        Verb::Import { file, sheets, remove, dry_run, format } => {
            let rows = |path: &PathBuf| Rows::read(&path.display().to_string(), &read_text(path)?);
            let rows = sheets.iter().map(rows).collect::<Result<Vec<_>>>()?;
            for heading in rows.iter().flat_map(|it| &it.ignored) {
                print::warning(format!(
                    "the column `{heading}` is ignored; `baton tags export` shows those that count"
                ));
            }
            let text = read_text(&file)?;
            let import = sheets::import(&file, &text, &rows, remove)?;
            let count = import.added.len() + import.changed.len() + import.removed.len();
            let is_written = count > 0 && !dry_run;
            if is_written {
                files::rewrite(&file, import.text.as_bytes())?;
            }
            format.report(&import, summary(&import, &file, is_written))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn summary(import: &Import, file: &Path, is_written: bool) -> String {
    let verbs = [("add", &import.added), ("change", &import.changed), ("remove", &import.removed)];
    let lines =
        verbs.iter().flat_map(|(verb, all)| all.iter().map(move |it| format!("{verb} {it}\n")));
    let mut text: String = lines.collect();
    if import.kept > 0 {
        let kept = print::count(import.kept, "entry is", "entries are");
        text += &format!("{kept} in no row, and kept; --remove takes such out\n");
    }
    let outcome = if is_written {
        "is written; `baton apply` gives it to a running line"
    } else {
        "is unchanged"
    };
    format!("{text}{} {outcome}", file.display())
}
