//! Gives a line new revisions, while it runs.
//!
//! The line itself decides which revision comes next. This side plans, signs, submits, waits, and keeps the
//! plant's directory in step. It keeps no progress of its own, so a command that is cut short is simply run again.

mod apply;
mod census;
mod keys;
mod record;
mod stopped;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_files::layout::{LineDir, PlantDir};
use baton_model::{Contents, Line, Revision};
use tokio::time::sleep;

pub use self::apply::Progress;
use self::census::Census;
pub use self::record::{as_target, entries, known_line, last_run, sources};
pub(crate) use self::record::{last_recorded, write};
pub use self::stopped::Stopped;
use crate::client::{CopyClient, Error, LineClient};
use crate::manifest::{Manifest, Process};

/// Short against a cycle, so that an apply returns soon after the line has switched.
const POLL: Duration = Duration::from_millis(25);
/// A copy says "not yet" at once, and every try costs it a parse of the file.
const RETRY: Duration = Duration::from_millis(100);
/// Enough for a takeover, or for a restarted copy to catch up.
const MAJORITY_PATIENCE: Duration = Duration::from_secs(10);

/// Who makes a revision, and how.
#[derive(Clone, Debug)]
pub struct Terms {
    /// That person's name.
    pub author: String,
    /// Why.
    pub note: String,
    /// How long to wait for a new node to be started, and to catch up.
    pub patience: Duration,
    /// A shell command that copies the hosts' shares to them, for nodes that are new or have moved.
    pub distribute: Option<String>,
}

impl Terms {
    /// Those of whoever runs this program.
    pub fn new(note: impl Into<String>) -> Self {
        let author =
            ["BATON_AUTHOR", "USER", "LOGNAME"].into_iter().find_map(|it| std::env::var(it).ok());
        let user = || nix::unistd::User::from_uid(nix::unistd::getuid()).ok().flatten();
        let author = author.or_else(|| Some(user()?.name)).unwrap_or_else(|| "unknown".into());
        Self { author, note: note.into(), patience: Duration::from_mins(10), distribute: None }
    }

    fn stamp(&self, contents: &mut Contents) {
        let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        (contents.author, contents.note) = (self.author.clone(), self.note.clone());
        contents.unix_ms = now.as_millis() as u64;
    }
}

/// A revision was submitted, and no copy could say what became of it.
#[derive(Debug, thiserror::Error)]
#[error(
    "no majority of {line} answered, so revision {number} may or may not take effect; \
     once the copies are back, `baton revisions` says which"
)]
pub struct InDoubt {
    line: String,
    number: u32,
}

/// A running line, and the revision that it was last seen to have.
pub struct Reviser {
    dir: PathBuf,
    token: String,
    copies: Vec<Process>,
    client: LineClient,
    census: Census,
    opened: SystemTime,
    active: Line,
}

impl Reviser {
    /// Finds out what the line `name` runs. `manifest` is that of the plant in `dir`, with an engineer's token.
    pub async fn open(dir: &Path, manifest: &Manifest, name: &str) -> Result<Self> {
        let (opened, client) = (SystemTime::now(), LineClient::new(manifest, name));
        let census = Census::take(&client).await;
        let (copy, number) = census.best_informed(&client)?;
        let revision = copy.revision(number).await?;
        keys::check(&PlantDir::new(dir).line(name), &revision)?;
        let active = Line::of(&revision)?;
        let (token, copies) = (manifest.token.clone(), manifest.copies(name).cloned().collect());
        Ok(Self { dir: dir.into(), token, copies, client, census, opened, active })
    }

    /// The line as it runs.
    pub fn active(&self) -> &Line {
        &self.active
    }

    /// The number of its revision.
    pub fn number(&self) -> u32 {
        self.active.revision.id().number
    }

    /// An earlier revision: from the plant's directory, or else from a copy that has kept it.
    pub async fn earlier(&self, number: u32) -> Result<Revision> {
        if let Some(kept) = record::kept(&self.line_dir(), number) {
            return Ok(kept);
        }
        for copy in self.census.answering(&self.client) {
            if let Ok(revision) = copy.revision(number).await {
                return keys::check(&self.line_dir(), &revision).map(|()| revision);
            }
        }
        bail!(
            "nobody has kept a revision {number} of {}: `baton revisions` lists those there are",
            self.active.name
        )
    }

    /// Makes one revision that differs from the active one as `change` says, and returns once a majority
    /// has saved it. `tell` hears what the line is waiting for, if anything.
    pub async fn revise(
        &mut self,
        terms: &Terms,
        change: impl FnOnce(&mut Contents),
        tell: &impl Fn(Progress),
    ) -> Result<()> {
        self.census.ensure_majority(&self.active)?;
        let name = &self.active.name;
        ensure!(
            self.active.is_final(),
            "{name} is in the midst of a change of copies: finish that `baton apply` first"
        );
        let mut contents = self.active.next();
        change(&mut contents);
        self.submit(contents, terms, tell).await
    }

    async fn submit(
        &mut self,
        mut contents: Contents,
        terms: &Terms,
        tell: &impl Fn(Progress),
    ) -> Result<()> {
        terms.stamp(&mut contents);
        let key = keys::signing_key(&self.dir, &self.line_dir())?;
        let next = Line::of(&Revision::seal(&contents, |text| key.sign(text)))?;
        record::keep(&self.line_dir(), &self.active.revision)?;
        self.active = match self.activate(&next, terms.patience, tell).await? {
            Some(earlier_try) => Line::of(&earlier_try)?,
            None => next,
        };
        record::follow(&self.dir, &self.active)
    }

    /// The same revision may be submitted any number of times, so whatever is in doubt is tried again.
    /// Returns the revision that the line took in its place, if that is as good.
    async fn activate(
        &mut self,
        next: &Line,
        patience: Duration,
        tell: &impl Fn(Progress),
    ) -> Result<Option<Revision>> {
        let (began, number) = (Instant::now(), next.revision.id().number);
        let (mut heard, mut is_in_doubt, mut last_wait) = (began, false, String::new());
        loop {
            let stays = |copy: &&CopyClient| next.node_named(copy.id()).is_some();
            for copy in self.census.caught_up(&self.client).filter(stays) {
                match copy.activate(&next.revision).await {
                    Ok(_) => return Ok(None),
                    Err(Error::Refused { status: 425, detail }) => {
                        heard = Instant::now();
                        if std::mem::replace(&mut last_wait, detail.clone()) != detail {
                            tell(Progress::Waiting(detail));
                        }
                        break;
                    }
                    Err(Error::Refused { status: 409, .. }) => {
                        return self.explain_loss(copy, next).await;
                    }
                    Err(error) if error.is_final() => return Err(error.into()),
                    Err(error) => {
                        is_in_doubt |= !matches!(error, Error::NotSent(_)) && !error.is_busy()
                    }
                }
            }
            let line = next.name.clone();
            if heard.elapsed() > MAJORITY_PATIENCE {
                ensure!(
                    is_in_doubt,
                    "no copy of {line} can take revision {number}: see `baton status`"
                );
                return Err(InDoubt { line, number }.into());
            }
            ensure!(
                began.elapsed() < patience.max(MAJORITY_PATIENCE * 2),
                "{line} runs revision {}, and is not ready for the next: {last_wait}; see to that, and run this again",
                self.number()
            );
            sleep(RETRY).await;
            self.census = Census::take(&self.client).await;
        }
    }

    /// The revision that has our number may be our own, from a try whose answer was lost, or from a command
    /// that was cut short before this one began.
    async fn explain_loss(&self, copy: &CopyClient, ours: &Line) -> Result<Option<Revision>> {
        let (number, began) = (ours.revision.id().number, Instant::now());
        // The copy may know of the winner a moment before it has all of it.
        let winner = loop {
            match copy.revision(number).await {
                Err(_) if began.elapsed() < Duration::from_secs(1) => sleep(POLL).await,
                answer => break answer.ok(),
            }
        };
        let theirs = winner.as_ref().and_then(|winner| winner.contents().ok());
        let contents = ours.revision.contents()?;
        let is_earlier_try =
            |theirs: &Contents| theirs.files == contents.files && made(theirs) < self.opened;
        match winner {
            Some(winner) if winner.id() == ours.revision.id() => Ok(None),
            Some(winner) if theirs.as_ref().is_some_and(is_earlier_try) => {
                keys::check(&self.line_dir(), &winner).map(|()| Some(winner))
            }
            _ => Err(came_first(&ours.name, number, theirs)),
        }
    }

    /// Refuses to go on from a revision that was made after `began`, since it cannot have been looked at.
    pub fn ensure_unchanged_since(&self, began: SystemTime) -> Result<()> {
        let contents = self.active.revision.contents().context("the line was made from it")?;
        match (began..=SystemTime::now()).contains(&made(&contents)) {
            true => Err(came_first(&self.active.name, self.number(), Some(contents))),
            false => Ok(()),
        }
    }

    fn line_dir(&self) -> LineDir {
        PlantDir::new(&self.dir).line(&self.active.name)
    }
}

/// The next revision on the way from `line` to these files.
fn next_step(line: &Line, files: BTreeMap<String, String>) -> Contents {
    Contents { files, ..line.next() }
}

fn made(contents: &Contents) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(contents.unix_ms)
}

fn came_first(line: &str, number: u32, winner: Option<Contents>) -> anyhow::Error {
    let who = winner.map_or("somebody else".into(), |winner| winner.author);
    anyhow!(
        "{who} has just applied revision {number} to {line}, so yours has changed nothing; \
         `baton revisions` shows theirs: bring it into your file, and apply again"
    )
}
