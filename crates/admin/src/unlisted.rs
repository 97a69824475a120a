//! Finds a line that the plant has gained since its directory was copied or backed up.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use baton_api::Directory;
use baton_files::tokens::TokenList;
use futures_util::future::join_all;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::client::{CopyClient, TokensInForce};
use crate::credentials::REMOVED;
use crate::manifest::{Kind, Manifest, Process};

const PATIENCE: Duration = Duration::from_millis(1500);

/// A line that a copy has heard of.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct HeardOf {
    pub name: String,
    /// Where its copies answer, if this is from the host's share, which may be older than a removal.
    roots: Option<Vec<String>>,
}

/// The lines in a copy's share, and those that it was told of when they were added.
pub(crate) async fn lines_heard_of(copy: &CopyClient) -> Result<Vec<HeardOf>> {
    let Directory { lines, .. } = copy.get("/v1/plant").await?;
    let TokensInForce { list, .. } = copy.get("/v1/tokens").await?;
    let added =
        list.and_then(|it| TokenList::from_signed(it.signed()?)).unwrap_or_default().neighbours;
    let shared = lines
        .into_iter()
        .map(|(name, roots)| HeardOf { name, roots: Some(roots.into_values().collect()) });
    Ok(shared.chain(added.into_iter().map(|name| HeardOf { name, roots: None })).collect())
}

/// Whether the plant's directory has this line, or has removed it.
pub(crate) fn is_known(manifest: &Manifest, dir: &Path, line: &str) -> bool {
    manifest.nodes().any(|it| it.line == line)
        || dir.join(REMOVED).join(format!("{line}.1")).exists()
}

/// Fails if the plant has a line that `manifest` lacks. What is meant for the whole plant would miss that.
pub async fn check_lists_every_line(manifest: &Manifest, dir: &Path) -> Result<()> {
    let copies = || manifest.nodes().filter(|it| it.kind == Kind::Copy);
    let ask = async |copy: &Process| {
        lines_heard_of(&CopyClient::new(copy, &manifest.token).with_timeout(PATIENCE)).await
    };
    let listens = async |root: String| {
        let socket = root.split_once("://").map_or(&*root, |it| it.1);
        copies().all(|it| it.http.as_ref() != Some(&root))
            && matches!(timeout(PATIENCE, TcpStream::connect(socket)).await, Ok(Ok(_)))
    };
    let lines =
        BTreeSet::from_iter(join_all(copies().map(ask)).await.into_iter().flatten().flatten());
    for HeardOf { name, roots } in lines.into_iter().filter(|it| !is_known(manifest, dir, &it.name))
    {
        let is_gone = match roots {
            Some(roots) => !join_all(roots.into_iter().map(listens)).await.contains(&true),
            None => false,
        };
        ensure!(
            is_gone,
            "the plant has a line {name}, which this directory lacks: use the one in which it was added, or a fresh \
             copy of that. Or name one line with --line, and copy no shares from here"
        );
    }
    Ok(())
}
