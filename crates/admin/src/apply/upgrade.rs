//! Finishing an upgrade is a revision with the same files, which raises the line's protocol.

use std::path::Path;

use anyhow::{Result, ensure};
use baton_model::{Deed, Release};

use super::progress::silent;
use super::{ArbiterKey, Running, await_nodes, lock, save, write_files};
use crate::client::LineClient;
use crate::init::LineFile;
use crate::manifest::Manifest;

/// Each node that keeps a line from this release's protocol, with the reason.
pub async fn unready_nodes(line: &LineClient) -> Result<Vec<String>> {
    let copy = line.current_copy().await?;
    let silent = silent(line, copy.revisions().await?.nodes.into_keys().collect()).await;
    let known = copy.revisions().await?;
    let release = |node| known.releases.get(node).filter(|_| !silent.contains(node));
    let reasons = known.nodes.keys().filter_map(|node| match release(node) {
        Some(it) if it.protocol >= Release::THIS.newest => None,
        Some(it) => Some(format!("{node} runs {}", it.version)),
        None => Some(format!("{node} is not heard")),
    });
    Ok(reasons.collect())
}

/// Has a line use this release's protocol, if it does not yet, and waits for its nodes.
pub async fn finish_upgrade(
    (dir, manifest): (&Path, &Manifest),
    line: &LineClient,
    key: &ArbiterKey,
    author: &str,
) -> Result<()> {
    let (_lock, running) = (lock(dir, line.name())?, Running::of(line).await?);
    let revision = running.revision.clone();
    let read = tokio::task::spawn_blocking(move || revision.line_as_written()).await??;
    let file = LineFile {
        text: running.revision.text().into(),
        line: read,
        saved: Vec::new(),
        books: Vec::new(),
        batches: Vec::new(),
    };
    let newest = running.newest.clone().zip(running.signed.clone());
    let (deed, signed) = match newest.filter(|it| it.0.protocol >= Release::THIS.newest) {
        Some(finished) => finished,
        None => {
            let unready = unready_nodes(line).await?;
            ensure!(unready.is_empty(), "{}", unready.join(", "));
            let deed = running.with_this_protocol(&file, author)?;
            save(dir, line, &deed, key).await?;
            let signed = deed.signed(|text| key.sign(text));
            (deed, signed)
        }
    };
    write_files(dir, manifest, (&deed, &signed), &file)?;
    await_nodes(line, deed.revision.number(), |_| ()).await.map(drop)
}

impl Running {
    fn with_this_protocol(self, file: &LineFile, author: &str) -> Result<Deed> {
        ensure!(
            self.is(file),
            "its nodes run different files, or are being changed; `baton apply` its file first"
        );
        let mut deed =
            self.repeated(author.into(), format!("finished the upgrade to {}", Release::THIS));
        deed.protocol = Release::THIS.newest;
        Ok(deed)
    }
}
