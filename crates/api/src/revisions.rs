//! The bodies that list and apply a line's revisions.

use std::collections::{BTreeMap, BTreeSet};

use baton_model::{Applied, Identity, Release, Revision, Signed};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A line's revisions, as one copy knows them.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Revisions {
    /// The one that this copy runs. The line's file is 1.
    pub running: u64,
    /// The one that each node runs, or `null` if it is not heard.
    pub nodes: BTreeMap<String, Option<u64>>,
    /// Whether the copies that are heard are a majority of the voters. In a change of copies, not all are voters.
    #[serde(default)]
    pub hears_majority: bool,
    /// The last hundred that were applied, newest first.
    pub applied: Vec<AppliedRevision>,
    /// The protocol that the line uses. `baton upgrade finish` raises it.
    pub protocol: u8,
    /// The release of each node that is heard.
    pub releases: BTreeMap<String, NodeRelease>,
    /// The last word of each gateway, even if it has since fallen silent. That of a pair's writer is under the name of its first.
    #[serde(default)]
    pub leftovers: BTreeMap<String, Leftovers>,
    /// The actuators that have a dose running, or asked for.
    #[serde(default)]
    pub dosing: BTreeSet<String>,
}

/// The devices with outputs that have left a gateway's map, and are not known to be safe.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Leftovers {
    /// The revision whose map the gateway has.
    pub revision: u64,
    /// Those to which it is still trying to write the safe values.
    pub owed: BTreeSet<String>,
    /// Those that it has given up on since it took up that revision.
    pub abandoned: BTreeSet<String>,
    /// Whether that revision tells the gateway to stop.
    pub dismissed: bool,
}

impl Leftovers {
    /// So many devices of each kind fit in a datagram.
    pub const MOST_NAMED: usize = 4;
}

/// The program that a node runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeRelease {
    /// As `baton --version` shows it.
    pub version: String,
    /// The newest protocol that it speaks.
    pub protocol: u8,
}

/// Who applied what.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AppliedRevision {
    /// Its number.
    pub number: u64,
    /// Who signed it, by their own account.
    pub author: String,
    /// When, by their clock.
    pub unix_ms: u64,
    /// What it changed, in a few words.
    pub summary: String,
}

/// A revision, or a list of tokens, that the plant's key has signed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedRevision {
    /// In hexadecimal, as `baton apply` or `baton token` makes it.
    pub signed: String,
}

/// What the next revision is planned from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WhatRuns {
    /// The line's.
    pub identity: Option<Identity>,
    /// The copy's file, if that is what it runs.
    pub file: Option<Revision>,
    /// The last revision that was applied.
    pub newest: Option<SignedRevision>,
    /// The number that the next must be above.
    pub logged: u64,
    /// The saved values of points that the line no longer has.
    pub dormant: BTreeMap<String, f64>,
}

/// All that control remembers, on which a plan tries a revision.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ControlState {
    /// The copy's. Only that release can read the states.
    pub release: String,
    /// The line's.
    pub protocol: u8,
    /// The number of the one that the states are of.
    pub revision: u64,
    /// By gateway, the state of each section that the copy drives, as it differs from a blank one.
    pub sections: BTreeMap<String, baton_control::Patch>,
    /// The forces and bypasses.
    pub forces: Vec<baton_model::Force>,
    /// The record of each unit's present or last batch.
    pub books: baton_model::OpenBooks,
}

impl From<Applied> for AppliedRevision {
    fn from(Applied { number, author, unix_ms, summary }: Applied) -> Self {
        Self { number, author, unix_ms, summary }
    }
}

impl From<Release> for NodeRelease {
    fn from(release: Release) -> Self {
        Self { version: release.to_string(), protocol: release.newest }
    }
}

impl From<&Signed> for SignedRevision {
    fn from(signed: &Signed) -> Self {
        Self { signed: hex::encode(&signed.0) }
    }
}

impl SignedRevision {
    /// Its bytes, unless it is not hexadecimal.
    pub fn signed(&self) -> Option<Signed> {
        hex::decode(&self.signed).ok().map(Signed)
    }
}
