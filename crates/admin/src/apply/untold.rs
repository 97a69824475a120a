//! The gateways that must hear of a change, or else be declared isolated.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use baton_api::Neighbour;
use baton_model::modbus::Claim;
use baton_model::{Deed, Fate, Line, NodeId, RevisionId, Step};

use super::progress::silent;
use super::{Proposal, Running, Words};
use crate::client::LineClient;
use crate::init::LineFile;
use crate::manifest::Manifest;

/// The devices that a change takes, and how many of its steps come before.
type Taking = (usize, Vec<Claim>);

impl Running {
    /// Checks that the plant's lists may be made to say what this revision does.
    pub async fn check_lists_may_follow(
        &self,
        dir: &Path,
        client: &LineClient,
        are_isolated: bool,
    ) -> Result<()> {
        let deed = if self.revision.lists_its_nodes() { self.newest.as_ref() } else { None };
        let Some(deed) = deed.filter(|_| !are_isolated) else { return Ok(()) };
        let (line, manifest) = (self.revision.line()?, Manifest::load(dir)?);
        let is_listed = |name: &str| manifest.gateways(&line.name).any(|it| it.id == name);
        // A gateway stays listed until it has said that it stops, and so its successor waits for that.
        let mut unconfirmed = not_known_to_stop(&line, &Words::of(client).await);
        unconfirmed.retain(|it| is_listed(it));
        check_told(&line.name, &unconfirmed)?;
        self.check_introduced(deed, &line, is_listed).await
    }

    /// A further gateway gets its key only once an older one knows of it. A starting copy takes the word of every
    /// gateway that it and they know of, and that must not leave out one which may have obeyed a later epoch.
    async fn check_introduced(
        &self,
        deed: &Deed,
        line: &Line,
        is_listed: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let (older, unlisted): (Vec<_>, Vec<_>) =
            gateways_of(line).partition(|&it| is_listed(line.name_of(it)));
        if older.is_empty() || unlisted.is_empty() {
            return Ok(());
        }
        // A successor needs no introduction, since its seat gives no word to anyone who has missed it.
        let before = deed.replaced_line()?.roster();
        let further = unlisted.into_iter().filter(|&it| !before.has(it));
        let joined = further.filter_map(|it| line.membership.joined(it)).max();
        let runs = self.copy.revisions().await?.nodes;
        let older = BTreeSet::from_iter(older.into_iter().map(|it| line.name_of(it).to_owned()));
        let is_known = older.iter().any(|it| runs.get(it).copied().flatten() >= joined);
        if is_known { Ok(()) } else { check_told(&line.name, &older) }
    }

    /// The present gateways that must hear of some step on the way to a file, and the devices that it takes.
    pub(super) fn foresee(
        &self,
        file: &LineFile,
        words: &Words,
    ) -> Result<(BTreeSet<String>, Option<Taking>)> {
        let steps = self.revision.steps_to(&file.text, &file.line, self.is_driven)?;
        let (mut all, mut taking, mut revision) = (BTreeSet::new(), None, self.revision.clone());
        let (mut newcomers, mut line) = (BTreeSet::new(), revision.line()?);
        for (nth, step) in steps.iter().enumerate() {
            revision = revision.after(step, (&file.text, &file.line), 0, |_| Default::default())?;
            let before = std::mem::replace(&mut line, revision.line()?);
            all.extend(&concerned(&before, &line, &(&self.heard | &newcomers), words) - &newcomers);
            newcomers.extend(step.newcomers().iter().cloned());
            if let Step::Text(_) = step {
                taking = taking
                    .or(Some((nth, line.claims_beyond(&before))).filter(|it| !it.1.is_empty()));
            }
        }
        Ok((all, taking))
    }
}

impl Proposal {
    /// Checks that every gateway which is to stop, to restart or to let go of an output would hear of that.
    pub async fn check_gateways_are_heard(&self, line: &LineClient) -> Result<()> {
        check_told(line.name(), &silent(line, self.concerned.clone()).await)
    }
}

/// Those that have not been told to stop.
fn gateways_of(line: &Line) -> impl Iterator<Item = NodeId> {
    let all = line.roster().gateway_ids().map(NodeId::from);
    all.filter(|it| !line.membership.dismissed.contains(it))
}

/// The gateways that must hear of the step from `line` to `next`.
pub(super) fn concerned(
    line: &Line,
    next: &Line,
    heard: &BTreeSet<String>,
    words: &Words,
) -> BTreeSet<String> {
    let giving_up = line.given_up_in(next);
    let would_all_miss_one = !next.roster().gateways.without(line.roster().gateways).is_empty()
        && !gateways_of(line).any(|it| heard.contains(line.name_of(it)));
    let is_concerned = |&it: &NodeId| {
        // One of a pair writes only while the holder lets it, and its partner can let go for it.
        let is_single = matches!(it, NodeId::Gateway(it) if line.partner(it).is_none());
        let last_word = words.last_of(line.name_of(it)).filter(|_| is_single).map(|it| it.revision);
        let knows =
            last_word.max(line.membership.joined(it)).unwrap_or(RevisionId::OF_A_FILE.number);
        would_all_miss_one
            || line.fate_in(next, it) != Fate::Stays
            || is_single && giving_up.contains_key(line.name_of(it))
            || leaves_only_strangers(line, next, knows)
    };
    gateways_of(line).filter(is_concerned).map(|it| line.name_of(it).to_owned()).collect()
}

/// A gateway that returns can fetch a revision only from a copy that it `knows` from its own.
fn leaves_only_strangers(line: &Line, next: &Line, knows: u64) -> bool {
    let (before, after) = (line.roster().voters.new, next.roster().voters.new);
    !before.without(after).is_empty()
        && after.iter().all(|it| next.membership.joined(it.into()) > Some(knows))
}

/// The gateways that have been told to stop, would write their devices beside a successor, and have not said that they heard.
fn not_known_to_stop(line: &Line, words: &Words) -> BTreeSet<String> {
    let dismissed = line.sections().filter(|&it| {
        line.membership.dismissed.contains(&it.into())
            && line.partner(it).is_none()
            && line.behind(it).devices.iter().any(|it| it.is_written())
    });
    let has_heard = |&it: &_| {
        let word = words.last_of(line.name_of(it));
        word.is_some_and(|word| {
            word.dismissed && Some(word.revision) > line.membership.joined(NodeId::Gateway(it))
        })
    };
    let unconfirmed = dismissed.filter(|it| !has_heard(it));
    unconfirmed.map(|it| line.name_of(it).to_owned()).collect()
}

pub(super) fn check_told(line: &str, unheard: &BTreeSet<String>) -> Result<()> {
    let names = Vec::from_iter(unheard.iter().cloned()).join(", ");
    ensure!(
        unheard.is_empty(),
        "{line} does not hear {names}, which would go on as if nothing had changed. Bring it back, or switch it off and say so with --isolated"
    );
    Ok(())
}

/// A link counts as up for a whole lease, but every running node speaks three times a second.
pub(super) fn is_heard(node: &Neighbour) -> bool {
    node.silent_ms.is_some_and(|it| it < 400)
}
