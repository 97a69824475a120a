//! `baton apply --stopped`.

use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result};
use baton_admin::apply;
use baton_admin::client::LineClient;
use baton_admin::init::{LineFile, is_split};
use baton_admin::manifest::Manifest;
use futures_util::future::try_join_all;

use super::{Job, Manner, Outcome, Work, keep_drafts, plans, tell_of_drafts};
use crate::print;

pub async fn change(
    dir: &Path,
    manifest: &Manifest,
    files: Vec<LineFile>,
    manner: &Manner,
) -> Result<ExitCode> {
    let author = manner.author.name()?;
    let key = (!manner.dry_run).then(|| apply::plants_key(dir)).transpose()?;
    let _locks =
        files.iter().map(|it| apply::lock(dir, &it.line.name)).collect::<Result<Vec<_>>>()?;
    let job = async |file: LineFile| {
        let line = LineClient::new(manifest, &file.line.name);
        let proposal =
            apply::propose_while_stopped(dir, manifest, &line, &file, &author, manner.isolated)
                .await;
        let proposal = proposal.context(file.line.name.clone())?;
        anyhow::Ok(Job {
            line,
            file,
            running: proposal.number() - 1,
            outcome: Default::default(),
            lacking: Default::default(),
            work: Work::Apply(proposal.into()),
        })
    };
    let jobs = try_join_all(files.into_iter().map(job)).await?;
    match manner.format.json {
        true => print::remark(plans(&jobs)),
        false => print::line(plans(&jobs))?,
    }
    print::remark("A stopped line tells no saved value or reading, so this plan knows of none.");
    let Some(key) = key else { return manner.report(&jobs) };
    print::confirm(manner.yes, "Apply this?", "nothing was changed")?;
    for Job { line, file, work, outcome, .. } in &jobs {
        let Work::Apply(proposal) = work else { unreachable!("each has a proposal") };
        proposal.take_devices(dir, &author, manner.isolated).await?;
        keep_drafts(line.name(), proposal)?;
        tell_of_drafts(line.name(), &proposal.write_files(dir, manifest, file, &key)?);
        let first = if is_split(dir) { " Copy the shares to their hosts first." } else { "" };
        let (name, number) = (line.name(), proposal.number());
        _ = outcome.set(Outcome { number, is_finished: true });
        print::remark(format!(
            "{name} runs revision {number} once all its nodes have started again.{first}"
        ));
    }
    manner.report(&jobs)
}
