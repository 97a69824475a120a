//! Each edit goes to one line first, and to the others once it has run there, until a line is the worse for it.

use std::path::Path;
use std::sync::OnceLock;

use anyhow::{Context, Result, anyhow};
use baton_admin::apply::{ArbiterKey, await_nodes, take_turn};
use baton_admin::manifest::Manifest;
use tokio::time::sleep;

use super::watch::Shown;
use super::{Job, Outcome, Work, keep_drafts, tell_of_drafts};
use crate::print::{self, Format};
use crate::side_by_side;

/// No more lines than this have an edit, or are getting it, before their watch has ended.
const MOST_UNWATCHED: usize = 30;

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
    pub(super) async fn run<'a>(&self, jobs: &'a [Job], pace: super::Pace) -> Result<()> {
        if pace == super::Pace::AllAtOnce {
            for job in jobs.iter().filter(|it| it.of_nodes().is_none()) {
                self.change(job).await?;
            }
            return self.change_nodes(&Vec::from_iter(jobs.iter().filter_map(Job::of_nodes)));
        }
        if let [only] = jobs {
            self.change(only).await?;
            for harm in only.harm(self.dir).await.unwrap_or_default() {
                print::warning(format!("{}: {harm}", only.line.name()));
            }
            return Ok(());
        }
        let failure = OnceLock::new();
        let attempt = async |job: &'a Job| {
            // A change of nodes takes its own turns, and none while it waits for newcomers.
            let turn = if job.of_nodes().is_none() { Some(take_turn().await) } else { None };
            if failure.get().is_some() {
                return Err(job);
            }
            let changed = async {
                self.change(job).await?;
                drop(turn);
                job.watch(self.dir, &Manifest::load(self.dir)?).await
            };
            let shown = changed.await.unwrap_or_else(|error| {
                _ = failure.set(error);
                Shown::Nothing
            });
            Ok((job, shown))
        };
        let (mut waiting, mut proven) = (Vec::from_iter(jobs), Vec::new());
        let mut untouched = Vec::new();
        while !waiting.is_empty() {
            let is_ready = |job: &mut &Job| job.edit().is_none_or(|edit| proven.contains(&edit));
            let mut ready = Vec::from_iter(waiting.extract_if(.., is_ready));
            if ready.is_empty() {
                ready.push(waiting.remove(0));
            }
            for attempted in side_by_side::each(ready, MOST_UNWATCHED, attempt) {
                match attempted {
                    Ok((job, Shown::Sound)) => proven.extend(job.edit()),
                    Err(job) if job.edit().is_some() => untouched.push(job.line.name()),
                    Ok(_) | Err(_) => {}
                }
            }
        }
        match failure.into_inner() {
            None => Ok(()),
            Some(error) if untouched.is_empty() => Err(error),
            Some(error) => {
                Err(anyhow!("{error:#}. These lines are as they were: {}", untouched.join(", ")))
            }
        }
    }

    async fn change(&self, job @ Job { line, file, .. }: &Job) -> Result<()> {
        job.note_lacking_values().await?;
        if let Some(job) = job.of_nodes() {
            return self.change_nodes(&[job]);
        }
        let (name, number) = (line.name(), job.number());
        let written = match &job.work {
            Work::Apply(proposal) => {
                await_nodes(line, job.running, |_| ()).await?;
                keep_drafts(name, proposal)?;
                proposal.apply(self.dir, line, &self.key, self.are_isolated).await?;
                print::remark(format!("{name}: revision {number} is saved"));
                let kept = proposal.write_files(self.dir, self.manifest, file, &self.key);
                kept.map(|kept| tell_of_drafts(name, &kept))
            }
            Work::Finish(running) => {
                running.check_lists_may_follow(self.dir, line, self.are_isolated).await?;
                match running.write_files(self.dir, self.manifest, file) {
                    Ok(kept) => {
                        tell_of_drafts(name, &kept);
                        running.follow(self.dir, name).await.map(drop)
                    }
                    Err(error) => Err(error),
                }
            }
        };
        written.with_context(|| {
            format!(
                "{name} has revision {number}, but the plant's own files lack it, and the arbiter may; \
                 mend what follows, and run this again"
            )
        })?;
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
