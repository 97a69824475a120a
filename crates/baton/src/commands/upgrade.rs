//! `baton upgrade`.

use std::io::{self, IsTerminal};
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Result, bail, ensure};
use baton_admin::client::LINES_AT_ONCE;
use baton_admin::manifest::Manifest;
use baton_admin::revise::{Progress, Terms};
use baton_admin::upgrade::{self, NodeRelease, Releases, Stage};
use futures_util::{StreamExt, stream};
use serde_json::json;

use crate::block_on;
use crate::print::{self, BOLD, DOUBTFUL, Format, GOOD, count, styled};
use crate::target::{PlantOrTarget, find_line, manifest_in};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Show the release that each node runs, and whether the old one can still be put back
    Status(PlantOrTarget),
    /// Switch on the new release's formats, once every node runs it. The old one cannot run afterwards
    Finish {
        #[command(flatten)]
        target: PlantOrTarget,
        /// Do not ask first, as is otherwise done at a terminal
        #[arg(short, long)]
        yes: bool,
        /// A shell command that copies the shares to their hosts
        #[arg(long, value_name = "COMMAND", env = "BATON_DISTRIBUTE")]
        distribute: Option<String>,
    },
}

pub fn run(Args { step, format }: Args) -> Result<ExitCode> {
    let (Step::Status(target) | Step::Finish { target, .. }) = &step;
    let manifest = manifest_in(target.dir())?;
    let names = match target.line() {
        Some(line) => vec![find_line(&manifest, Some(line))?],
        None => manifest.lines(),
    };
    block_on(async {
        if let Step::Finish { yes, distribute, .. } = &step {
            let terms = Terms { distribute: distribute.clone(), ..Terms::new("upgrade finish") };
            finish(target.dir(), &manifest, &survey(&manifest, &names).await, &terms, *yes).await?;
        }
        let lines = survey(&manifest, &names).await;
        let text = match &lines[..] {
            [line] => one_line(line),
            lines => many_lines(lines),
        };
        format.report(&json!({ "lines": lines }), text)?;
        Ok(ExitCode::SUCCESS)
    })
}

async fn survey(manifest: &Manifest, names: &[&str]) -> Vec<Releases> {
    let each = stream::iter(names).map(|name| Releases::of(manifest, name));
    each.buffered(LINES_AT_ONCE).collect().await
}

/// No line is finished unless all can be, and the first failure stops the rest.
async fn finish(
    dir: &Path,
    manifest: &Manifest,
    lines: &[Releases],
    terms: &Terms,
    yes: bool,
) -> Result<()> {
    if let Some((line, obstacle)) = lines.iter().find_map(|it| Some((&it.line, it.obstacle()?))) {
        bail!("{line} is not ready, so nothing has changed: {obstacle}");
    }
    let due = lines.iter().filter(|line| line.stage == Stage::ReadyToFinish).count();
    if due > 0 && !yes && io::stdin().is_terminal() {
        let question =
            format!("After this, {} cannot go back. Finish?", count(due, "line", "lines"));
        ensure!(print::ask(question)?, "nothing has changed; answer yes, or give --yes");
    }
    for Releases { line, .. } in lines {
        let tell = |progress| {
            if let Progress::Waiting(reason) = progress {
                print::warning(format!("{line}: {reason}"));
            }
        };
        upgrade::finish(dir, manifest, line, terms, &tell).await?;
    }
    Ok(())
}

fn one_line(line: &Releases) -> String {
    let row = |NodeRelease { id, release }: &NodeRelease| match release {
        Some(it) if it.oldest == it.newest => format!("{id}\t{it}\t{}", it.newest),
        Some(it) => format!("{id}\t{it}\t{} to {}", it.oldest, it.newest),
        None => format!("{id}\t{}\t-", styled(DOUBTFUL, "not known")),
    };
    let formats = line.formats.map(|formats| format!(", using formats {formats}"));
    format!(
        "{}: {}{}\n\n{}\n\n{}",
        styled(BOLD, &line.line),
        stage(line),
        formats.unwrap_or_default(),
        print::table("NODE\tRELEASE\tSPEAKS FORMATS", line.nodes.iter().map(row)),
        advice(line)
    )
}

fn many_lines(lines: &[Releases]) -> String {
    let row = |line: &Releases| {
        let formats = line.formats.map_or("-".into(), |formats| formats.to_string());
        let newest = line.newest().map_or("-".into(), |release| release.to_string());
        let obstacle = line.obstacle().unwrap_or_default();
        format!("{}\t{}\t{newest}\t{formats}\t{obstacle}", line.line, stage(line))
    };
    print::table("LINE\tUPGRADE\tNEWEST RELEASE\tFORMATS\t", lines.iter().map(row))
}

fn stage(line: &Releases) -> String {
    match line.stage {
        Stage::Finished => styled(GOOD, "finished"),
        Stage::ReadyToFinish => styled(DOUBTFUL, "ready to finish"),
        Stage::Mixed => styled(DOUBTFUL, "mixed releases"),
        Stage::Unknown => styled(DOUBTFUL, "not known"),
    }
}

fn advice(line: &Releases) -> String {
    match (line.obstacle(), line.stage) {
        (Some(obstacle), _) => format!("Not ready to finish: {obstacle}."),
        (None, Stage::ReadyToFinish) => {
            "The old release can still be put back. `baton upgrade finish` ends that, and switches the new formats on.".into()
        }
        (None, _) => "There is nothing to finish.".into(),
    }
}
