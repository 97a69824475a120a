//! One line changes first, and then the rest, until one is not healthy.

use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use baton_admin::apply::{ArbiterKey, await_health, await_nodes};
use baton_admin::manifest::Manifest;
use tokio::time::sleep;

use super::{Job, LINES_AT_ONCE, Outcome, Work, keep_drafts};
use crate::print::{self, Format};
use crate::side_by_side;

/// For so long the first line is watched. Gateways report on their devices once a second, and a program stops
/// once an input has been bad for two.
const WATCH_THE_FIRST: Duration = Duration::from_secs(3);

pub struct Rollout<'a> {
    pub dir: &'a Path,
    pub manifest: &'a Manifest,
    pub key: ArbiterKey,
    pub format: Format,
    /// For new nodes to be started.
    pub waits: bool,
    pub are_isolated: bool,
    pub author: &'a str,
}

impl Rollout<'_> {
    pub(super) async fn run(&self, jobs: &[Job], pace: super::Pace) -> Result<()> {
        if pace == super::Pace::AllAtOnce {
            for job in jobs.iter().filter(|it| it.of_nodes().is_none()) {
                self.change(job).await?;
            }
            return self.change_nodes(&Vec::from_iter(jobs.iter().filter_map(Job::of_nodes)));
        }
        let (first, rest) = match jobs {
            [] => return Ok(()),
            [only] => return self.change(only).await,
            [first, rest @ ..] => (first, rest),
        };
        let failure = OnceLock::new();
        let attempt = async |job: &Job, watch| {
            if failure.get().is_some() {
                return matches!(job.work, Work::Apply(_)).then(|| job.line.name().to_owned());
            }
            if let Err(error) = self.change_and_watch(job, watch).await {
                _ = failure.set(error);
            }
            None
        };
        attempt(first, WATCH_THE_FIRST).await;
        let attempts =
            side_by_side::each(rest, LINES_AT_ONCE, async |job| attempt(job, Duration::ZERO).await);
        let untouched = Vec::from_iter(attempts.into_iter().flatten());
        match failure.into_inner() {
            None => Ok(()),
            Some(error) if untouched.is_empty() => Err(error),
            Some(error) => {
                Err(anyhow!("{error:#}. These lines are as they were: {}", untouched.join(", ")))
            }
        }
    }

    async fn change_and_watch(&self, job: &Job, watch: Duration) -> Result<()> {
        self.change(job).await?;
        sleep(watch).await;
        let name = job.line.name();
        if let Err(reasons) = await_health(&Manifest::load(self.dir)?, name).await {
            let why = reasons.first().map(|it| format!(" ({it})")).unwrap_or_default();
            bail!(
                "{name} runs revision {} and is not healthy{why}: see `baton status`, and then apply again or `baton rollback`",
                job.number()
            );
        }
        Ok(())
    }

    async fn change(&self, job @ Job { line, file, .. }: &Job) -> Result<()> {
        if let Some(job) = job.of_nodes() {
            return self.change_nodes(&[job]);
        }
        let (name, number) = (line.name(), job.number());
        let written = match &job.work {
            Work::Apply(proposal) => {
                await_nodes(line, job.running, |_| ()).await?;
                keep_drafts(name, proposal)?;
                proposal.apply(line, &self.key, self.are_isolated).await?;
                print::remark(format!("{name}: revision {number} is saved"));
                proposal.write_files(self.dir, self.manifest, file, &self.key)
            }
            Work::Finish(running) => {
                running.check_lists_may_follow(self.dir, line, self.are_isolated).await?;
                running
                    .write_files(self.dir, self.manifest, file)
                    .and_then(|()| running.write_nodes(self.dir).map(drop))
            }
        };
        if let Err(error) = written {
            print::warning(format!("the plant's own file of {name} is out of date: {error:#}"));
        }
        let tell =
            |done: &[String]| print::remark(format!("{name}: taken up by {}", done.join(", ")));
        let absent = await_nodes(line, number, tell).await?;
        let number = match &job.work {
            Work::Apply(proposal) => {
                proposal.await_letting_go((self.dir, self.author), line, self.are_isolated).await?
            }
            Work::Finish(running) => {
                running.await_letting_go((self.dir, self.author), line, self.are_isolated).await?
            }
        };
        if !absent.is_empty() {
            print::warning(format!("{name}: {} will take it up on returning", absent.join(", ")));
        }
        // A gateway says that it has changed over with the scan, and before its command.
        sleep(file.line.timing.cycle).await;
        self.finish(job, number)
    }

    pub(super) fn finish(&self, job: &Job, number: u64) -> Result<()> {
        crate::commands::rollback::note(self.dir, job.line.name(), None)?;
        _ = job.outcome.set(Outcome { number, is_finished: true });
        if !self.format.json {
            print::line(format!("{} runs revision {number}.", job.line.name()))?;
        }
        Ok(())
    }
}
