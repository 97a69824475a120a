//! A gateway has let go of an output only once it has said so. Silence proves nothing, and nor does any wait.
//!
//! No revision follows another until the gateways have let go of what that one took from them, or a person has said that
//! they are isolated. So a line can be writing nothing but what its last two texts have.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Result, bail};
use baton_api::{Leftovers, Revisions};
use baton_files::layout::PlantDir;
use baton_model::modbus::Claim;
use baton_model::{GatewayId, Line};
use futures_util::future::join_all;
use tokio::time::sleep;

use super::Running;
use super::progress::{LOOK_EVERY, PATIENCE};
use crate::client::{CopyClient, LineClient, STATUS_TIMEOUT};

/// What a line's gateways have last said, as each copy that answers has it.
pub(super) struct Words(Vec<Revisions>);

/// What keeps a section from having let go.
#[derive(Debug, PartialEq)]
enum Hindrance {
    Unheard,
    Behind,
    Owes(BTreeSet<String>),
    HasAbandoned(BTreeSet<String>),
}

impl Words {
    pub async fn of(line: &LineClient) -> Self {
        let ask = async |it: &CopyClient| it.clone().with_timeout(STATUS_TIMEOUT).revisions().await;
        Self(join_all(line.copies().iter().map(ask)).await.into_iter().flatten().collect())
    }

    /// The latest of a section. Within a revision, what it owes only shrinks.
    pub fn last_of(&self, section: &str) -> Option<&Leftovers> {
        let all = self.0.iter().filter_map(|it| it.leftovers.get(section));
        all.max_by_key(|it| (it.revision, Reverse(it.owed.len())))
    }

    /// The revision that a node runs, if any copy hears it.
    fn revision_of(&self, node: &str) -> Option<u64> {
        self.0.iter().filter_map(|it| *it.nodes.get(node)?).max()
    }

    fn hindrance(
        &self,
        GivenUp { line, last, sections, .. }: &GivenUp,
        section: GatewayId,
    ) -> Option<Hindrance> {
        let names = line.partner(section).into_iter().chain([section]).map(|it| line.name_of(it));
        let runs = names.filter_map(|it| self.revision_of(it)).max();
        let (word, given_up) =
            (self.last_of(line.name_of(section)), &sections[line.name_of(section)]);
        // A gateway's own list may have left one of ours out, if it is full.
        let has_any = |names: &BTreeSet<String>| {
            names.len() >= Leftovers::MOST_NAMED
                || given_up.iter().any(|it| names.contains(&it.name))
        };
        match (word.filter(|it| it.revision > *last), runs) {
            (Some(it), _) if has_any(&it.abandoned) => {
                Some(Hindrance::HasAbandoned(it.abandoned.clone()))
            }
            (Some(it), _) if !has_any(&it.owed) => None,
            (_, None) => Some(Hindrance::Unheard),
            (Some(it), _) => Some(Hindrance::Owes(it.owed.clone())),
            (None, _) => Some(Hindrance::Behind),
        }
    }
}

/// What a line's last text took from its gateways.
#[derive(Clone)]
pub(super) struct GivenUp {
    line: Line,
    /// The revision before that text, and its number.
    earlier: Line,
    last: u64,
    /// Whether a person has said that those outputs are safe.
    is_vouched_for: bool,
    ceded: Vec<(Claim, u64)>,
    pub sections: BTreeMap<String, Vec<Claim>>,
}

impl Running {
    pub(super) fn given_up(&self) -> Result<Option<GivenUp>> {
        let deed = self.newest.as_ref().filter(|it| it.revision == self.revision);
        Ok(deed.map(GivenUp::by).transpose()?.filter(|it| !it.sections.is_empty()))
    }
}

impl GivenUp {
    pub fn by(deed: &baton_model::Deed) -> Result<Self> {
        let (line, earlier) = (deed.revision.line()?, deed.replaced_line()?);
        let sections = earlier.given_up_in(&line);
        let last = deed.replaces.number();
        Ok(Self {
            line,
            earlier,
            last,
            is_vouched_for: deed.former_devices.vouched_for == Some(last),
            ceded: deed.former_devices.ceded.clone(),
            sections,
        })
    }

    /// Waits until the line may go on to the `next` text, and returns the devices that remain unsettled. What that
    /// gives back needs no word. Nor does what a person has vouched for, unless it passes to another gateway.
    pub async fn make_way_for(
        mut self,
        next: &Line,
        client: &LineClient,
        are_isolated: bool,
    ) -> Result<Vec<Claim>> {
        let lost = self.earlier.given_up_in(next);
        self.sections.retain(|section, claims| {
            claims.retain(|it| lost.get(section).is_some_and(|lost| lost.contains(it)));
            !claims.is_empty()
        });
        let taken = next.claims_beyond(&self.line);
        let stay_free =
            self.sections.values().all(|it| Claim::check_apart(("", it), ("", &taken)).is_ok());
        self.await_word(client, are_isolated || self.is_vouched_for && stay_free).await
    }

    /// The devices that a pair has given up, and that no revision has ceded. A partner that has missed its writer's word
    /// would give them their safe values again.
    pub fn unceded(&self) -> Vec<Claim> {
        self.due().flat_map(|section| self.unceded_by(section)).collect()
    }

    /// Those of them that the pair has said are safe.
    pub async fn left_safe_by_pairs(&self, client: &LineClient) -> Vec<Claim> {
        if self.unceded().is_empty() {
            return Vec::new();
        }
        let words = Words::of(client).await;
        let done = self.due().filter(|&section| words.hindrance(self, section).is_none());
        done.flat_map(|section| self.unceded_by(section)).collect()
    }

    fn unceded_by(&self, section: GatewayId) -> Vec<Claim> {
        if self.line.partner(section).is_none() {
            return Vec::new();
        }
        let mut claims = self.sections[self.line.name_of(section)].clone();
        claims.retain(|claim| !self.ceded.iter().any(|(it, by)| it == claim && *by > self.last));
        claims
    }

    /// Those of which no command in the plant's directory has had the gateways' word.
    pub fn unconfirmed_in(&self, dir: &Path) -> Vec<Claim> {
        let noted = fs::read_to_string(note_in(dir, &self.line.name)).ok();
        let is_confirmed =
            !self.is_vouched_for && noted.and_then(|it| it.parse().ok()) > Some(self.last);
        let due = self.due().filter(|_| !is_confirmed);
        due.flat_map(|it| self.sections[self.line.name_of(it)].clone()).collect()
    }

    /// Whether a later command would ask a person again.
    pub async fn lacks_a_word(&self, client: &LineClient) -> bool {
        let words = Words::of(client).await;
        !self.is_vouched_for && self.due().any(|it| words.hindrance(self, it).is_some())
    }

    /// One that has been told to stop had let go before.
    fn due(&self) -> impl Iterator<Item = GatewayId> {
        self.line.sections().filter(|&it| {
            let name = self.line.name_of(it);
            self.sections.contains_key(name) && self.line.member_named(name).is_some()
        })
    }

    /// Waits until each gateway has said that those outputs are safe, and that it writes them no more. If gateways
    /// and devices that are out of reach `are_isolated`, it waits only for what may yet come, and returns the devices of the rest.
    pub async fn await_word(&self, client: &LineClient, are_isolated: bool) -> Result<Vec<Claim>> {
        let (line, began, mut unsettled) = (&self.line, Instant::now(), Vec::new());
        for section in self.due() {
            while let Some(hindrance) = Words::of(client).await.hindrance(self, section) {
                let is_late = began.elapsed() > PATIENCE;
                match hindrance {
                    Hindrance::HasAbandoned(_) if are_isolated => break,
                    Hindrance::Unheard | Hindrance::Owes(_)
                        if are_isolated && (is_late || hindrance == Hindrance::Unheard) =>
                    {
                        unsettled.extend_from_slice(&self.sections[line.name_of(section)]);
                        break;
                    }
                    Hindrance::Unheard | Hindrance::Behind | Hindrance::Owes(_) if !is_late => {
                        sleep(LOOK_EVERY).await
                    }
                    _ => bail!(Unsettled(hindrance.explain(&line.name, line.name_of(section)))),
                }
            }
        }
        Ok(unsettled)
    }
}

/// Notes that a command has seen this revision take full effect, for a time when its line has no majority to say so.
/// Without the note, a later command is only more careful.
pub(super) fn note_finished(dir: &Path, line: &str, revision: u64) {
    _ = crate::files::write_public(&note_in(dir, line), revision.to_string().as_bytes());
}

fn note_in(dir: &Path, line: &str) -> PathBuf {
    PlantDir::new(dir).line(line).path().join("revision.finished")
}

/// What only a person can settle, so that a command need not try again.
#[derive(Debug)]
pub(super) struct Unsettled(pub String);

impl std::fmt::Display for Unsettled {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

impl Hindrance {
    fn explain(self, line: &str, gateway: &str) -> String {
        let list = |devices: BTreeSet<String>| Vec::from_iter(devices).join(", ");
        let trouble = match self {
            Self::Unheard => {
                "is not heard, and may still be writing them. Bring it back and run this again, or \
                switch it off, make them safe yourself, and say so with --isolated"
                    .into()
            }
            Self::Behind => {
                "has yet to take that up. See `baton status`, and run this again".into()
            }
            Self::Owes(devices) => format!(
                "cannot give them their safe values on {}. Mend that and run this again, or make them safe \
                 yourself and say so with --isolated",
                list(devices)
            ),
            Self::HasAbandoned(devices) => format!(
                "has given up on {}, where they may still be on. Make them safe yourself, and say so with --isolated",
                list(devices)
            ),
        };
        format!(
            "{line} has saved a revision that takes outputs from {gateway}, but {gateway} {trouble}"
        )
    }
}
