//! `baton apply`.

mod nodes;
mod rollout;
mod stopped;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::OnceLock;

use anyhow::{Context, Result, bail};
use baton_admin::apply::{self, Proposal, Running};
use baton_admin::client::LineClient;
use baton_admin::init::{LineFile, check_apart};
use baton_admin::manifest::Manifest;
use baton_admin::plan::{Change, Move};
use baton_model::Remembering;
use serde_json::json;

use self::rollout::Rollout;
use super::rollback::{self, Rollback};
use crate::print::{self, BOLD, Format, styled};
use crate::side_by_side::{self, block_on};
use crate::target::{find_line, manifest_in};

pub const LINES_AT_ONCE: usize = 12;
const LONGEST_AUTHOR: usize = 64;

#[derive(clap::Args)]
pub struct Args {
    /// The directory in which `baton init` ran
    dir: PathBuf,
    /// Edited line files, or lists that name a template. The first line changes alone, and then the rest
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// Change lines that are stopped, from their next start. This can change their timing too
    #[arg(long)]
    stopped: bool,
    #[command(flatten)]
    manner: Manner,
}

/// What `baton rollback` takes too.
#[derive(clap::Args)]
pub struct Manner {
    /// Do not ask
    #[arg(short, long)]
    yes: bool,
    /// Show the plan, and change nothing
    #[arg(long)]
    pub dry_run: bool,
    /// End as soon as new nodes must be started. Start them, and run the command again
    #[arg(long)]
    no_wait: bool,
    /// Every gateway or device that this change concerns, and that is out of reach, has been switched off
    #[arg(long)]
    isolated: bool,
    #[arg(skip)]
    pub rollback: OnceLock<Rollback>,
    #[command(flatten)]
    author: Author,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
pub struct Author {
    /// Who `baton revisions` is to name [default: $USER]
    #[arg(long, value_name = "NAME")]
    author: Option<String>,
}

/// How several lines are changed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    FirstAlone,
    /// So that a new machine gets one share, with all its nodes.
    AllAtOnce,
}

/// One line's part.
struct Job {
    line: LineClient,
    file: LineFile,
    /// The number of the revision that it runs.
    running: u64,
    work: Work,
    outcome: OnceLock<Outcome>,
    /// The calculations that had no value just before it got its revision.
    lacking: OnceLock<BTreeSet<String>>,
}

/// The revision that a line was left with, and whether that ends its change.
#[derive(Clone, Copy)]
struct Outcome {
    number: u64,
    is_finished: bool,
}

enum Work {
    Apply(Box<Proposal>),
    /// It runs this file already.
    Finish(Box<Running>),
}

pub fn run(Args { dir, files, stopped, manner }: Args) -> Result<ExitCode> {
    let manifest = manifest_in(&dir)?;
    let _remembering = Remembering::up_to(manifest.lines().len());
    let files = LineFile::load_all(&files)?;
    check_apart(files.iter().map(|it| &it.line))?;
    let name = |it: &LineFile| find_line(&manifest, Some(&it.line.name)).map(String::from);
    let names = files.iter().map(name).collect::<Result<Vec<_>>>()?;
    if stopped {
        return block_on(stopped::change(&dir, &manifest, files, &manner));
    }
    let files = BTreeMap::from_iter(names.iter().zip(files));
    block_on(change(&dir, &manifest, &names, (&manner, Pace::FirstAlone), |name, _| {
        Ok(files[&name.to_owned()].clone())
    }))
}

/// Gives each of these lines the file that `file_for` chooses.
pub async fn change(
    dir: &Path,
    manifest: &Manifest,
    names: &[String],
    (manner, pace): (&Manner, Pace),
    file_for: impl Fn(&str, &Running) -> Result<LineFile> + Sync,
) -> Result<ExitCode> {
    let author = manner.author.name()?;
    // What each line ran before, what it runs and what it is to run.
    let _remembering = Remembering::up_to(3 * names.len());
    let key = (!manner.dry_run).then(|| apply::plants_key(dir)).transpose()?;
    let lock = || names.iter().map(|it| apply::lock(dir, it)).collect::<Result<Vec<File>>>();
    // A question may go unanswered for long, and must not keep others out meanwhile.
    let locks = (manner.yes && !manner.dry_run).then(lock).transpose()?;
    let job = async |name: &String| {
        let line = LineClient::new(manifest, name);
        let found = Running::of(&line).await?;
        let (file, running) = (file_for(name, &found)?, found.revision.number());
        let work = if found.is(&file) {
            Work::Finish(found.into())
        } else {
            let proposal = found.propose(dir, manifest, &file, &author, manner.isolated).await;
            Work::Apply(proposal.context(name.clone())?.into())
        };
        anyhow::Ok(Job {
            line,
            file,
            running,
            work,
            outcome: OnceLock::new(),
            lacking: OnceLock::new(),
        })
    };
    let plan_all =
        || side_by_side::each(names, LINES_AT_ONCE, job).into_iter().collect::<Result<Vec<_>>>();
    let jobs = plan_all()?;
    if !manner.format.json {
        print::line(plans(&jobs))?;
    }
    if let Some(key) = key {
        for job in &jobs {
            if let Work::Apply(proposal) = &job.work
                && !manner.isolated
            {
                proposal.check_gateways_are_heard(&job.line).await?;
            }
        }
        let is_done = jobs.iter().all(|it| matches!(it.work, Work::Finish(_)));
        if manner.format.json && !manner.yes {
            print::remark(plans(&jobs));
        }
        print::confirm(manner.yes || is_done, "Apply this?", "nothing was changed")?;
        let _locks = locks.map_or_else(lock, Ok)?;
        if !manner.yes && !is_done {
            let fresh = plan_all()?;
            jobs.iter().zip(&fresh).try_for_each(|(agreed, now)| agreed.check_covers(now))?;
        }
        names.iter().try_for_each(|it| rollback::note(dir, it, manner.rollback.get()))?;
        Rollout {
            dir,
            manifest,
            key,
            format: manner.format,
            waits: !manner.no_wait,
            are_isolated: manner.isolated,
            author: &author,
        }
        .run(&jobs, pace)
        .await?;
    }
    manner.report(&jobs)
}

fn keep_drafts(name: &str, proposal: &Proposal) -> Result<()> {
    proposal.keep_drafts().map(|kept| tell_of_drafts(name, &kept))
}

fn tell_of_drafts(name: &str, drafts: &[PathBuf]) {
    for kept in drafts {
        print::warning(format!(
            "{name}: this replaces an edit that was never applied, which is kept as {}",
            kept.display()
        ));
    }
}

impl Author {
    pub fn name(&self) -> Result<String> {
        let author =
            self.author.clone().or_else(|| std::env::var("USER").ok()).unwrap_or("engineer".into());
        let is_name = author.len() <= LONGEST_AUTHOR && !author.contains(char::is_control);
        anyhow::ensure!(is_name, "--author takes one line of at most {LONGEST_AUTHOR} bytes");
        Ok(author)
    }
}

impl Manner {
    fn report(&self, jobs: &[Job]) -> Result<ExitCode> {
        if self.format.json {
            let lines = BTreeMap::from_iter(jobs.iter().map(|it| (it.line.name(), it.report())));
            let applied = jobs.iter().all(Job::is_finished);
            self.format.report(&json!({ "applied": applied, "lines": lines }), "")?;
        }
        Ok(ExitCode::SUCCESS)
    }
}

impl Job {
    /// That of the revision which it has reached, or else which is to have its file.
    fn number(&self) -> u64 {
        match (self.outcome.get(), &self.work) {
            (Some(outcome), _) => outcome.number,
            (None, Work::Apply(proposal)) => proposal.number(),
            (None, Work::Finish(_)) => self.running,
        }
    }

    /// The process goes on while a plan waits for its answer.
    fn check_covers(&self, fresh: &Self) -> Result<()> {
        let (Work::Apply(agreed), Work::Apply(now)) = (&self.work, &fresh.work) else {
            return Ok(());
        };
        match now.plan.moves.iter().find(|it| it.goes_beyond(&agreed.plan.moves)) {
            Some(Move { actuator, to, .. }) => bail!(
                "{} has changed since its plan was shown, and this would now move {actuator} to {to:.0}%; nothing was changed: run it again",
                self.line.name()
            ),
            None => Ok(()),
        }
    }

    /// What one line's trial can vouch for at another. Nodes are each line's own, and have their own checks.
    fn edit(&self) -> Option<Vec<&Change>> {
        let Work::Apply(proposal) = &self.work else { return None };
        let changes = proposal.plan.changes.iter();
        Some(changes.filter(|it| !["copy", "gateway"].contains(&&*it.kind)).collect())
    }

    fn is_finished(&self) -> bool {
        self.outcome.get().is_some_and(|it| it.is_finished)
    }

    /// With its proposal, if that takes several revisions.
    fn of_nodes(&self) -> Option<(&Self, &Proposal)> {
        match &self.work {
            Work::Apply(it) if !it.plan.steps.is_empty() => Some((self, it)),
            _ => None,
        }
    }

    fn report(&self) -> serde_json::Value {
        let plan = if let Work::Apply(proposal) = &self.work { Some(&proposal.plan) } else { None };
        json!({ "revision": self.number(), "finished": self.is_finished(), "plan": plan })
    }
}

/// A plan that several lines share is shown once.
fn plans(jobs: &[Job]) -> String {
    let mut plans = Vec::<(String, Vec<&str>)>::new();
    for job in jobs {
        let text = match &job.work {
            Work::Apply(proposal) => proposal.plan.to_string(),
            Work::Finish(_) => "Nothing changes: it runs this file already.".into(),
        };
        match plans.iter_mut().find(|it| it.0 == text) {
            Some((_, lines)) => lines.push(job.line.name()),
            None => plans.push((text, vec![job.line.name()])),
        }
    }
    let each =
        plans.iter().map(|(text, lines)| format!("{}\n{text}", styled(BOLD, lines.join(", "))));
    Vec::from_iter(each).join("\n\n")
}
