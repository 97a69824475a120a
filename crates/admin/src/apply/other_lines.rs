//! A line takes a device only once every other line has said that it neither has it nor is about to.
//!
//! The plant's directory cannot say that: it may be one of several, or hold an edit that was never applied. A line
//! saves its [claims](baton_model::Deed::claims) before it asks, so of two that want one device, at least one sees the other.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use baton_files::layout::PlantDir;
use baton_model::modbus::Claim;
use baton_model::{Deed, Line, Revision, has_device_at};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use super::Running;
use super::letting_go::GivenUp;
use super::progress::LOOK_EVERY;
use super::stopped::{is_locked, newest_on_disk};
use crate::client::{LINES_AT_ONCE, LineClient};
use crate::credentials::offer_tokens;
use crate::init::is_split;
use crate::manifest::Manifest;
use crate::unlisted::{HeardOf, is_known, lines_heard_of};

/// It outlasts an election, and the withdrawal of a claim.
const PATIENCE: Duration = Duration::from_secs(4);

/// A line that is to have more devices.
pub struct Taker<'a> {
    /// The plant's directory.
    pub dir: &'a Path,
    /// The line's name.
    pub line: &'a str,
    /// The devices that it does not have yet.
    pub claims: &'a [Claim],
    /// Whether a person has said that any gateway which is out of reach is switched off.
    pub are_isolated: bool,
}

/// A line with a gateway that may yet give these devices their safe values: one that was declared isolated, or a partner.
struct Giver {
    client: LineClient,
    running: Running,
    unsettled: Vec<Claim>,
}

impl Taker<'_> {
    /// Checks that no other line of the plant has any of them.
    pub async fn ask_the_others(&self) -> Result<()> {
        self.givers().await.map(drop)
    }

    /// The same, and has each line cede those that one of its gateways would otherwise write on its return.
    pub async fn take_from_the_others(&self, author: &str) -> Result<()> {
        self.introduce().await?;
        for Giver { client, running, unsettled } in self.givers().await? {
            let summary = format!("cede {} to {}", names(&unsettled), self.line);
            let mut deed = running.repeated(author.into(), summary);
            deed.cede(unsettled);
            super::save_aside(self.dir, &client, &deed).await?;
        }
        Ok(())
    }

    /// Tells the others of this line, if they were out of reach when it was added. They then refuse a directory that lacks it.
    async fn introduce(&self) -> Result<()> {
        let manifest = Manifest::load(self.dir)?;
        let mut others = manifest.lines();
        others.retain(|&it| it != self.line && !self.claims.is_empty());
        offer_tokens(self.dir, &manifest, &others).await
    }

    async fn givers(&self) -> Result<Vec<Giver>> {
        if self.claims.is_empty() {
            return Ok(Vec::new());
        }
        let manifest = &Manifest::load(self.dir)?;
        let each = stream::iter(manifest.lines()).map(|other| self.ask(manifest, other));
        let answers: Vec<_> = each.buffer_unordered(LINES_AT_ONCE).try_collect().await?;
        Ok(answers.into_iter().flatten().collect())
    }

    async fn ask(&self, manifest: &Manifest, other: &str) -> Result<Option<Giver>> {
        let (client, began) = (LineClient::new(manifest, other), Instant::now());
        loop {
            let is_late = began.elapsed() > PATIENCE;
            match Running::of(&client).await {
                Ok(running) => {
                    self.check_knows_every_line(manifest, &running).await?;
                    if other == self.line {
                        return Ok(None);
                    }
                    let claimed = self.check_claims_of(other, &running);
                    // Of two that see each other's claims, the first by name waits for the other to withdraw.
                    if claimed.is_ok() || other < self.line || is_late {
                        claimed?;
                        let unsettled = self.check_running(&client, &running).await?;
                        return Ok((!unsettled.is_empty()).then_some(Giver {
                            client,
                            running,
                            unsettled,
                        }));
                    }
                }
                Err(_) if other == self.line => return Ok(None),
                Err(_)
                    if is_stopped_here(self.dir, manifest, other)
                        || is_late && self.are_isolated =>
                {
                    return self.check_disks(manifest, other).map(|()| None);
                }
                Err(_) => ensure!(
                    !is_late,
                    "{other} has no majority that could say whether it drives {}; nothing was changed. Bring it \
                     back, or make sure that it does not and say so with --isolated",
                    names(self.claims)
                ),
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn check_knows_every_line(&self, manifest: &Manifest, running: &Running) -> Result<()> {
        for HeardOf { name, .. } in lines_heard_of(&running.copy).await? {
            ensure!(
                self.are_isolated || name == self.line || is_known(manifest, self.dir, &name),
                "the plant has a line {name}, which this directory lacks, and which may drive {}; nothing was \
                 changed. Use the directory in which it was added, or if it is gone, say so with --isolated",
                names(self.claims)
            );
        }
        Ok(())
    }

    fn check_claims_of(&self, other: &str, running: &Running) -> Result<()> {
        let theirs = running.newest.as_ref().map_or(&[][..], |it| &it.claims);
        self.check_apart(other, theirs).with_context(|| {
            format!("{other} is being given the same device; if that was cut short, apply its present file to give it up")
        })
    }

    /// Returns the devices that it must cede.
    async fn check_running(&self, client: &LineClient, running: &Running) -> Result<Vec<Claim>> {
        let other = client.name();
        self.check_revision(other, &running.revision)?;
        let Some(deed) = &running.newest else {
            return self.check_file(other).map(|()| Vec::new());
        };
        self.check_revision(other, &deed.revision)?;
        let mut unsettled = deed.former_devices.unsettled.clone();
        if self.may_be_in(deed.replaces.text())
            && let Some(mut given_up) = running.given_up()?
        {
            given_up.sections.retain(|_, claims| self.check_apart(other, claims).is_err());
            unsettled.extend(given_up.await_word(client, self.are_isolated).await?);
            unsettled.extend(given_up.unceded());
        }
        unsettled.retain(|it| self.check_apart(other, std::slice::from_ref(it)).is_err());
        Ok(unsettled)
    }

    fn check_disks(&self, manifest: &Manifest, other: &str) -> Result<()> {
        match newest_on_disk(self.dir, manifest, other) {
            Some(deed) => {
                self.check_revision(other, &deed.revision)?;
                // A gateway leaves alone what the files on its host give to another line.
                let has_our_files =
                    !is_split(self.dir) && is_stopped_here(self.dir, manifest, other);
                if has_our_files { Ok(()) } else { self.check_owes_nothing(other, &deed) }
            }
            None => self.check_file(other),
        }
    }

    /// A line with no majority can cede nothing, and a gateway that is switched off now may come back.
    fn check_owes_nothing(&self, other: &str, deed: &Deed) -> Result<()> {
        let mut owed = GivenUp::by(deed)?.unconfirmed_in(self.dir);
        owed.extend_from_slice(&deed.former_devices.unsettled);
        owed.retain(|it| self.check_apart(other, std::slice::from_ref(it)).is_err());
        ensure!(
            owed.is_empty(),
            "as far as this directory knows, a gateway of {other} has not let go of {}, and would write there on its \
             return; nothing was changed. Bring back a majority of {other}, which can forbid that, or remove that line",
            names(&owed)
        );
        Ok(())
    }

    /// The gateways of a line that has had no revision may have started on a later file than its copies.
    fn check_file(&self, other: &str) -> Result<()> {
        let path = PlantDir::new(self.dir).line(other).config();
        let is_near = baton_model::read_text(&path).is_ok_and(|it| self.may_be_in(&it));
        // No node starts on a file that does not parse.
        let line = is_near.then(|| Line::load(path).ok()).flatten();
        line.map_or(Ok(()), |it| self.check_apart(other, &it.claims()))
    }

    fn check_revision(&self, other: &str, revision: &Revision) -> Result<()> {
        match self.may_be_in(revision.text()) {
            true => self.check_apart(other, &revision.line()?.claims()),
            false => Ok(()),
        }
    }

    fn check_apart(&self, other: &str, theirs: &[Claim]) -> Result<()> {
        Ok(Claim::check_apart((self.line, self.claims), (other, theirs))?)
    }

    fn may_be_in(&self, text: &str) -> bool {
        has_device_at(text, &Vec::from_iter(self.claims.iter().flat_map(Claim::places)))
    }
}

pub(super) fn names(claims: &[Claim]) -> String {
    match claims {
        [first, _, _, _, ..] => format!("{} and {} more devices", first.name, claims.len() - 1),
        few => Vec::from_iter(few.iter().map(|it| &*it.name)).join(", "),
    }
}

/// Whether every node of a line has its disk in this very directory, and none is using it.
fn is_stopped_here(dir: &Path, manifest: &Manifest, line: &str) -> bool {
    let Ok(dir) = dir.canonicalize() else { return false };
    let mut nodes = manifest.nodes().filter(|it| it.line == line);
    nodes.all(|it| {
        it.address.is_loopback()
            && it.data.starts_with(&dir)
            && it.data.exists()
            && !is_locked(&it.data)
    })
}
