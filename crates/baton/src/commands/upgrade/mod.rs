//! `baton upgrade`.

mod migrate;

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use baton_admin::apply::{finish_upgrade, plants_key, unready_nodes};
use baton_admin::client::LineClient;
use baton_api::Revisions;
use baton_model::Release;
use serde_json::json;

use super::apply::{Author, LINES_AT_ONCE};
use super::revisions::of_each_line;
use crate::print::{self, Format};
use crate::side_by_side::{self, block_on};
use crate::target::{Target, plant_dir};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show each node's release, and the protocol that each line uses
    Status(Status),
    /// Switch this release's formats on, once every node runs it. No node can be put back afterwards
    Finish(Finish),
    /// Convert a stopped plant's data directories, and keep the old files. It is safe to repeat
    Migrate(migrate::Migrate),
}

#[derive(clap::Args)]
struct Status {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
struct Finish {
    #[command(flatten)]
    status: Status,
    /// Do not ask
    #[arg(short, long)]
    yes: bool,
    #[command(flatten)]
    author: Author,
}

pub fn run(Args { command }: Args) -> Result<ExitCode> {
    match command {
        Command::Status(args) => block_on(args.show()),
        Command::Finish(args) => block_on(finish(args)),
        Command::Migrate(args) => migrate::run(args),
    }
}

async fn finish(Finish { status, yes, author }: Finish) -> Result<ExitCode> {
    let (dir, manifest) = (plant_dir(status.target.plant.as_deref()), status.target.manifest()?);
    let ((lines, code), author) = (of_each_line(&status.target).await?, author.name()?);
    ensure!(code == ExitCode::SUCCESS, "nothing was changed; `--line` finishes one line alone");
    let due = Vec::from_iter(lines.iter().filter(|it| it.1.protocol < Release::THIS.newest));
    lines.iter().try_for_each(|(name, line)| check_can_finish(name, line))?;
    let ask = async |&(name, _): &(&String, _)| {
        anyhow::Ok((name.clone(), unready_nodes(&LineClient::new(&manifest, name)).await?))
    };
    for answer in side_by_side::each(&due, LINES_AT_ONCE, ask) {
        let (name, unready) = answer?;
        ensure!(
            unready.is_empty(),
            "on {name}, {}, so nothing was changed; every node must be running {} first",
            unready.join(", "),
            Release::THIS
        );
    }
    let question =
        format!("No release before {} can then run on these lines. Finish?", Release::THIS);
    print::confirm(yes || due.is_empty(), &question, "nothing was changed")?;
    // A release that has only one protocol has nothing to switch on.
    if Release::THIS.oldest < Release::THIS.newest {
        let key = plants_key(dir)?;
        let finish = async |name: &String| {
            let line = LineClient::new(&manifest, name);
            finish_upgrade((dir, &manifest), &line, &key, &author).await.context(name.clone())
        };
        let ends = side_by_side::each(&Vec::from_iter(lines.into_keys()), LINES_AT_ONCE, finish);
        ends.into_iter().collect::<Result<()>>()?;
    }
    status.show().await
}

fn check_can_finish(name: &str, line: &Revisions) -> Result<()> {
    match line.releases.values().find(|it| it.protocol > line.protocol.max(Release::THIS.newest)) {
        None => Ok(()),
        Some(later) => bail!(
            "{name} has nodes of {}, and this program is {}, so nothing was changed; run that release's `baton upgrade finish`",
            later.version,
            Release::THIS
        ),
    }
}

impl Status {
    async fn show(&self) -> Result<ExitCode> {
        let (lines, code) = of_each_line(&self.target).await?;
        let report = BTreeMap::from_iter(lines.iter().map(|(name, it)| {
            (name, json!({ "protocol": it.protocol, "state": state(it), "nodes": it.releases }))
        }));
        let rows = lines.iter().map(|(name, it)| {
            format!("{name}\t{}\t{}\t{}", it.protocol, state(it), nodes_by_release(it))
        });
        let mut text = print::table("LINE\tPROTOCOL\tSTATE\tRELEASES", rows);
        if lines.values().any(|it| state(it) == "ready") {
            text += "\nThe new release's `baton upgrade finish` switches its formats on.";
        }
        self.format.report(&json!({ "lines": report }), text)?;
        Ok(code)
    }
}

fn state(line: &Revisions) -> &'static str {
    match line.releases.values().filter(|it| it.protocol > line.protocol).count() {
        0 => "finished",
        upgraded if upgraded == line.nodes.len() => "ready",
        _ => "upgrading",
    }
}

fn nodes_by_release(line: &Revisions) -> String {
    let mut groups = BTreeMap::<_, Vec<&str>>::new();
    for node in line.nodes.keys() {
        groups
            .entry(line.releases.get(node).map_or("not heard", |it| &it.version))
            .or_default()
            .push(node);
    }
    let each = groups.iter().map(|(release, nodes)| format!("{release}: {}", nodes.join(" ")));
    Vec::from_iter(each).join("; ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_program_older_than_the_nodes_cannot_finish_their_upgrade() {
        let can_finish = |used: u8, spoken: u8| {
            let releases = json!({ "a": { "version": "9.0.0", "protocol": spoken } });
            let line = json!({ "running": 1, "nodes": {}, "applied": [], "protocol": used, "releases": releases });
            check_can_finish("north", &serde_json::from_value(line).unwrap()).is_ok()
        };
        let Release { oldest, newest, .. } = Release::THIS;
        assert!(can_finish(oldest, newest) && can_finish(newest + 1, newest + 1));
        assert!(!can_finish(newest, newest + 1));
    }
}
