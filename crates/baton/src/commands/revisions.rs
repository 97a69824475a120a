//! `baton revisions`.

use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use baton_admin::client::{LINES_AT_ONCE, LineClient, RevisionEntry};
use baton_admin::manifest::Manifest;
use baton_admin::revise::{self, Reviser};
use baton_model::Contents;
use futures_util::{StreamExt, stream};
use serde_json::json;

use crate::block_on;
use crate::print::{self, BOLD, Format, styled};
use crate::target::{PlantOrTarget, find_line, manifest_in};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: PlantOrTarget,
    /// Print the line's file as it was in this revision. With --json, its programs too
    #[arg(long, value_name = "N")]
    show: Option<u32>,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { target, show, format }: Args) -> Result<ExitCode> {
    let (dir, manifest) = (target.dir(), manifest_in(target.dir())?);
    if let Some(number) = show {
        return print_files(dir, &manifest, find_line(&manifest, target.line())?, number, format);
    }
    let lines = match target.line() {
        Some(line) => vec![find_line(&manifest, Some(line))?],
        None => manifest.lines(),
    };
    let ask = async |&line: &&str| {
        let (entries, is_heard) = revise::entries(dir, &LineClient::new(&manifest, line)).await;
        (line.to_owned(), entries, is_heard)
    };
    let all: Vec<_> = block_on(async {
        Ok(stream::iter(&lines).map(ask).buffered(LINES_AT_ONCE).collect().await)
    })?;
    for (line, entries, _) in all.iter().filter(|(.., is_heard)| !is_heard) {
        ensure!(
            !entries.is_empty() || all.len() > 1,
            "no copy of {line} answers: see `baton status`"
        );
        print::warning(format!(
            "no copy of {line} answers, so only what was applied from here is listed"
        ));
    }
    let report = all.iter().map(|(line, entries, _)| json!({ "line": line, "revisions": entries }));
    let text = all.iter().map(|(line, entries, _)| {
        entries.iter().map(paragraph).fold(styled(BOLD, line), |text, more| text + "\n" + &more)
    });
    format.report(
        &json!({ "lines": report.collect::<Vec<_>>() }),
        text.collect::<Vec<_>>().join("\n\n"),
    )?;
    Ok(ExitCode::SUCCESS)
}

fn paragraph(RevisionEntry { number, author, unix_ms, note, changes }: &RevisionEntry) -> String {
    let Some(time) =
        unix_ms.and_then(|ms| SystemTime::UNIX_EPOCH.checked_add(Duration::from_millis(ms)))
    else {
        return format!("revision {number}  the file that the line began with");
    };
    let heading =
        format!("revision {number}  {}  {author}  {note}", humantime::format_rfc3339_seconds(time));
    changes
        .iter()
        .fold(heading.trim_end().to_owned(), |text, change| format!("{text}\n    {change}"))
}

fn print_files(
    dir: &Path,
    manifest: &Manifest,
    line: &str,
    number: u32,
    format: Format,
) -> Result<ExitCode> {
    let revision =
        block_on(async { Reviser::open(dir, manifest, line).await?.earlier(number).await })?;
    let files = revise::sources(&revision)?;
    let text = files.get(Contents::LINE_FILE).context("the revision has no file")?;
    format.report(&json!({ "files": files }), text.strip_suffix('\n').unwrap_or(text))?;
    Ok(ExitCode::SUCCESS)
}
