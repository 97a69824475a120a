//! `baton log`: prints a gateway's log, however its files are compressed.

use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use baton_files::log_files;

#[derive(clap::Args)]
pub struct Args {
    /// Log directories, or single .jsonl, .jsonl.gz and .jsonl.pack files
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let unreadable = |path: &PathBuf| format!("cannot read {}", path.display());
    for path in &args.paths {
        let files = match path.is_dir() {
            true => log_files::paths(path).with_context(|| unreadable(path))?,
            false => vec![path.clone()],
        };
        ensure!(
            !files.is_empty(),
            "{} holds no log; name a gateway's `log` directory",
            path.display()
        );
        for file in &files {
            let mut text = Vec::new();
            log_files::read(file, &mut text).with_context(|| unreadable(file))?;
            // A crash may have torn its last line.
            text.extend(text.last().is_some_and(|&last| last != b'\n').then_some(b'\n'));
            match io::stdout().write_all(&text) {
                Err(error) if error.kind() == ErrorKind::BrokenPipe => {
                    return Ok(ExitCode::SUCCESS);
                }
                written => written?,
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}
