//! Which release each node of a line runs, and the step that ends an upgrade.
//!
//! Until that step a line writes only its old formats, on the wire and on disk, so any node can be given its old release back.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use baton_model::Formats;
use baton_wire::Release;
use serde::Serialize;

use crate::client::{LineClient, Link, Status};
use crate::manifest::Manifest;
use crate::revise::{Progress, Reviser, Terms};

/// The releases of one line.
#[derive(Debug, Serialize)]
pub struct Releases {
    /// Its name.
    pub line: String,
    /// How far an upgrade has come.
    pub stage: Stage,
    /// The formats that it has switched on, if any copy answers.
    pub formats: Option<Formats>,
    /// Its copies, and then its gateways.
    pub nodes: Vec<NodeRelease>,
}

/// The release of one node.
#[derive(Debug, Serialize)]
pub struct NodeRelease {
    /// Its name.
    pub id: String,
    /// None if it is not heard now. It may come back with any.
    pub release: Option<Release>,
}

/// How far an upgrade has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Every node runs the same release, whose formats are in use.
    Finished,
    /// Every node runs the same release, whose formats are not switched on yet.
    ReadyToFinish,
    /// Nodes run different releases.
    Mixed,
    /// Some node is not heard.
    Unknown,
}

impl Releases {
    /// Asks every copy of `line`. They speak for the gateways, and for copies that we cannot reach.
    pub async fn of(manifest: &Manifest, line: &str) -> Self {
        let answers = LineClient::new(manifest, line).statuses().await;
        let mut statuses: Vec<_> = answers.into_iter().flatten().collect();
        statuses.sort_by_key(|status| status.revision);
        // The line knows its nodes better than a manifest that another engineer's apply has left behind.
        let names = match statuses.last() {
            Some(status) => names_in(status),
            None => manifest.nodes().filter(|it| it.line == line).map(|it| it.id.clone()).collect(),
        };
        let node = |id: String| NodeRelease { release: release_of(&id, &statuses), id };
        let formats = statuses.iter().filter_map(|status| status.formats).max();
        Self::new(line, formats, names.into_iter().map(node).collect())
    }

    fn new(line: &str, formats: Option<Formats>, nodes: Vec<NodeRelease>) -> Self {
        let known = || nodes.iter().filter_map(|node| node.release);
        let stage = match (known().min(), known().max()) {
            (oldest, newest) if oldest != newest => Stage::Mixed,
            (Some(all), _) if known().count() == nodes.len() => match Some(all.newest) > formats {
                true => Stage::ReadyToFinish,
                false => Stage::Finished,
            },
            _ => Stage::Unknown,
        };
        Self { line: line.into(), stage, formats, nodes }
    }

    /// The newest that any of its nodes runs.
    pub fn newest(&self) -> Option<Release> {
        self.nodes.iter().filter_map(|node| node.release).max()
    }

    /// Why the upgrade cannot be finished yet, and what to do about it.
    pub fn obstacle(&self) -> Option<String> {
        let names = |is_meant: &dyn Fn(Option<Release>) -> bool| {
            let meant = self.nodes.iter().filter(|node| is_meant(node.release));
            meant.map(|node| &*node.id).collect::<Vec<_>>().join(", ")
        };
        match self.stage {
            Stage::Finished | Stage::ReadyToFinish => None,
            Stage::Mixed => Some(format!(
                "{} must still be given {}",
                names(&|release| release.is_some() && release != self.newest()),
                self.newest()?
            )),
            Stage::Unknown => Some(format!(
                "the release of {} is not known; start or reconnect them, or remove them from the line",
                names(&|release| release.is_none())
            )),
        }
    }
}

fn names_in(status: &Status) -> Vec<String> {
    let mut names = Vec::from_iter(status.peers.iter().map(|peer| peer.name.clone()));
    names.push(status.copy.clone());
    names.sort();
    names.extend(status.gateways.iter().map(|gateway| gateway.name.clone()));
    names
}

/// If copies disagree, the node has just restarted. The older release is then the safe one to believe.
fn release_of(node: &str, statuses: &[Status]) -> Option<Release> {
    if let Some(own) = statuses.iter().find(|status| status.copy == node) {
        return own.release;
    }
    let views = statuses.iter().flat_map(|status| status.peers.iter().chain(&status.gateways));
    views.filter(|it| it.name == node && it.link != Link::Silent).filter_map(|it| it.release).min()
}

/// Switches on the formats of the release that all of a line's nodes run, for good. Returns whether
/// there were any to switch on. It is a revision, so no failure can leave it half done.
pub async fn finish(
    dir: &Path,
    manifest: &Manifest,
    line: &str,
    terms: &Terms,
    tell: &impl Fn(Progress),
) -> Result<bool> {
    // First, so that a node which is added after we have looked makes our revision fail.
    let mut reviser = Reviser::open(dir, manifest, line).await?;
    let releases = Releases::of(manifest, line).await;
    let release = match (releases.obstacle(), releases.newest()) {
        (None, Some(release)) => release,
        (obstacle, _) => bail!("{line} is not ready: {}", obstacle.unwrap_or_default()),
    };
    ensure!(
        Release::THIS.speaks(release.newest),
        "{line} runs {release}, whose formats this `baton` does not know: install {release} here too"
    );
    let (old, new) = (reviser.active().formats, release.newest);
    if old < new {
        let summary = vec![format!("formats {old} -> {new}: the upgrade to {release} is final")];
        reviser.revise(terms, |it| (it.formats, it.summary) = (new, summary), tell).await?;
    }
    reviser.await_running(&[], terms, tell).await?;
    Ok(old < new)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A line that uses formats 20, whose nodes run the releases with these formats of their own.
    fn line(newest: [Option<u8>; 3]) -> Releases {
        let release = |it: u8| Release {
            version: [it.into(), 0, 0],
            oldest: Formats(it - 1),
            newest: Formats(it),
        };
        let node = |(id, newest): (&str, Option<u8>)| NodeRelease {
            id: id.into(),
            release: newest.map(release),
        };
        Releases::new(
            "l",
            Some(Formats(20)),
            ["a", "b", "g1"].into_iter().zip(newest).map(node).collect(),
        )
    }

    #[test]
    fn an_upgrade_can_be_finished_only_when_every_node_is_known_to_run_the_new_release() {
        assert_eq!(line([Some(20); 3]).stage, Stage::Finished);
        assert_eq!(line([Some(21); 3]).stage, Stage::ReadyToFinish);
        assert_eq!(line([Some(21); 3]).obstacle(), None);
        let obstacle = |newest| line(newest).obstacle().unwrap();
        assert!(
            obstacle([Some(21), Some(21), Some(20)]).starts_with("g1 must still be given 21.0.0")
        );
        assert!(obstacle([Some(21), None, Some(21)]).starts_with("the release of b is not known"));
        assert!(obstacle([None; 3]).starts_with("the release of a, b, g1 is not known"));
    }
}
