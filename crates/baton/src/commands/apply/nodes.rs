//! Lines whose nodes change. Each goes as far as it can, and then all wait for their newcomers together.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use baton_admin::apply::{NodeChange, Proposal};
use baton_admin::init::{is_split, share_dir};
use baton_admin::manifest::{Manifest, Process, ProcessId};

use super::rollout::Rollout;
use super::{Job, Outcome, keep_drafts};
use crate::commands::line::warn_of_lacking_files;
use crate::{print, side_by_side};

/// Time to copy a share to its host, and start it.
const PATIENCE: Duration = Duration::from_mins(10);

impl Rollout<'_> {
    pub(super) fn change_nodes(&self, jobs: &[(&Job, &Proposal)]) -> Result<()> {
        let mut changes = Vec::new();
        for &(job @ Job { line, file, .. }, proposal) in jobs {
            keep_drafts(line.name(), proposal)?;
            let mut change = NodeChange::new(self.dir, self.manifest, file, proposal, &self.key);
            change.are_isolated = self.are_isolated;
            changes.push((job, change, Vec::new()));
        }
        while !changes.is_empty() {
            let deadline = Instant::now() + PATIENCE;
            let ends = side_by_side::each(
                &mut changes,
                jobs.len(),
                async |(job, change, awaited)| {
                    let name = job.line.name();
                    let absent = change.await_start(awaited, deadline).await.join(", ");
                    ensure!(
                        absent.is_empty(),
                        "{name} runs on, and still waits for {absent}: start them and run this again, or give up with `baton rollback`"
                    );
                    *awaited =
                        change.advance(|step| print::remark(format!("{name}: {step}"))).await?;
                    Ok(())
                },
            );
            ends.into_iter().collect::<Result<()>>()?;
            for (job, change, _) in changes.extract_if(.., |it| it.2.is_empty()) {
                self.finish(job, change.number)?;
            }
            let awaited = changes.iter().flat_map(|(job, _, nodes)| {
                nodes.iter().map(|it| ProcessId::new(job.line.name(), it))
            });
            self.ask_for(&Vec::from_iter(awaited))?;
            if !self.waits {
                break;
            }
        }
        for (job, change, _) in changes {
            _ = job.outcome.set(Outcome { number: change.number, is_finished: false });
        }
        Ok(())
    }

    fn ask_for(&self, awaited: &[ProcessId]) -> Result<()> {
        let manifest = Manifest::load(self.dir)?;
        warn_of_lacking_files(
            self.dir,
            &manifest,
            awaited.iter().filter_map(|it| manifest.process(it)),
        );
        let newcomers = || awaited.iter().filter_map(|it| manifest.process(it));
        // The authority's certificate names the addresses, so a new one brings another, which the line's adapters need.
        let is_new_to_clients =
            |new: &&Process| manifest.copies(&new.line).any(|it| it.authority != new.authority);
        let certified = Vec::from_iter(
            newcomers().filter(|it| it.authority.is_some()).filter(is_new_to_clients),
        );
        let adapters =
            manifest.adapters().filter(|it| certified.iter().any(|new| new.line == it.line));
        let hosts = newcomers().chain(adapters).map(|it| it.address);
        for host in BTreeSet::from_iter(hosts.filter(|_| is_split(self.dir))) {
            print::remark(format!(
                "Copy the share {} to {host}.",
                share_dir(self.dir, host).display()
            ));
        }
        if !certified.is_empty() {
            print::remark(
                "Give clients the new authority.pem, or they cannot connect to a new address.",
            );
        }
        if !awaited.is_empty() {
            let names = Vec::from_iter(awaited.iter().map(ProcessId::to_string)).join(", ");
            print::remark(match self.waits {
                true => {
                    format!("Waiting for these to be started, as processes.json now says: {names}")
                }
                false => {
                    format!("The change is not finished. Start these, and run this again: {names}")
                }
            });
        }
        Ok(())
    }
}
