//! Gives a running line its next revision.
//!
//! Nothing here remembers how far it has come. The revision is one entry of the line's log, and the nodes do the
//! rest by themselves, so a command that was cut short is simply run again.

mod letting_go;
mod nodes;
mod other_lines;
mod past;
mod progress;
mod sent;
mod stopped;
mod untold;
mod upgrade;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use baton_api::{SignedRevision, WhatRuns};
use baton_files::disk::RevisionFile;
use baton_files::layout::{LineDir, PlantDir};
use baton_model::modbus::Claim;
use baton_model::{Applied, Deed, Identity, Line, PointKind, Revision, Settlement, Signed, Step};
pub use baton_wire::ArbiterKey;

use self::letting_go::{GivenUp, Words, note_finished};
pub use self::nodes::NodeChange;
pub use self::other_lines::Taker;
pub(crate) use self::progress::silent;
pub use self::progress::{await_health, await_nodes, take_turn};
use self::sent::Sent;
pub use self::stopped::propose_while_stopped;
pub(crate) use self::stopped::{is_locked, newest_on_disk, those_running};
pub use self::upgrade::{finish_upgrade, unready_nodes};
use crate::client::{CopyClient, LineClient, State};
use crate::credentials::Credentials;
pub use crate::credentials::plants_key;
use crate::files;
use crate::init::LineFile;
use crate::manifest::Manifest;
use crate::plan::{Fate, Plan, Present};

/// So many make one request of a reasonable size.
pub const POINTS_PER_READ: usize = 5_000;

/// What a line runs, as a majority has just confirmed.
pub struct Running {
    /// Its revision.
    pub revision: Revision,
    /// The last that was applied.
    newest: Option<Deed>,
    signed: Option<Signed>,
    identity: Option<Identity>,
    /// The number that the next must be above.
    logged: u64,
    present: Present,
    /// The copies that are serving, and the one that has told all this.
    serving: Vec<String>,
    copy: CopyClient,
    do_files_differ: bool,
    is_driven: bool,
    /// The nodes that those have just heard.
    heard: std::collections::BTreeSet<String>,
}

/// A revision that has yet to be signed, and what it would do.
pub struct Proposal {
    /// What it would do.
    pub plan: Plan,
    deed: Deed,
    /// Edits of the plant's own files that were never applied.
    drafts: Vec<(LineDir, LineFile)>,
    /// The gateways that must hear that they are to stop, to restart or to let go.
    concerned: std::collections::BTreeSet<String>,
    given_up_before: Option<GivenUp>,
    /// The points that were read for the plan, and had no value.
    valueless: std::collections::BTreeSet<String>,
}

impl Running {
    /// Asks the line.
    pub async fn of(line: &LineClient) -> Result<Self> {
        let (statuses, copy) =
            futures_util::future::join(line.statuses(), line.current_copy()).await;
        let statuses =
            Vec::from_iter(statuses.into_iter().flatten().filter(|it| it.state == State::Serving));
        let copy = match copy {
            Ok(copy) if statuses.iter().any(|it| it.copy == copy.id()) => copy.clone(),
            _ => bail!(
                "no majority of the copies of {} is serving, so nothing was changed; `baton status` says more",
                line.name()
            ),
        };
        let WhatRuns { identity, file, newest, logged, dormant } = copy.what_runs().await?;
        let signed = newest.and_then(|it| it.signed());
        let newest = signed.as_ref().and_then(Signed::deed);
        let mut others = statuses.iter().flat_map(|it| it.peers.iter().chain(&it.gateways));
        let do_files_differ = file.is_some() && others.any(|it| it.other_file);
        let revision = file.or_else(|| Some(newest.as_ref()?.revision.clone()));
        let meanings = newest.as_ref().map(|it| it.meanings.clone()).unwrap_or_default();
        let is_whole = statuses.iter().all(|it| it.peers.len() < statuses.len());
        Ok(Self {
            revision: revision.context("the copy's revision makes no sense")?,
            logged: logged.max(newest.as_ref().map_or(0, |it| it.revision.number())),
            newest,
            signed,
            identity,
            present: Present { dormant, meanings, is_whole, ..Present::default() },
            heard: statuses
                .iter()
                .flat_map(|it| it.peers.iter().chain(&it.gateways))
                .filter(|it| untold::is_heard(it))
                .map(|it| it.name.clone())
                .collect(),
            is_driven: statuses.iter().any(|it| !it.driven.is_empty()),
            serving: statuses.into_iter().map(|it| it.copy).collect(),
            copy,
            do_files_differ,
        })
    }

    /// Whether there is nothing to apply.
    pub fn is(&self, file: &LineFile) -> bool {
        let is_finished =
            || self.revision.steps_to(&file.text, &file.line, true).is_ok_and(|it| it.is_empty());
        self.revision.has_files(&file.text, &file.line)
            && !self.do_files_differ
            && self.newest.as_ref().is_none_or(|it| it.claims.is_empty())
            && (!self.revision.lists_its_nodes() || is_finished())
    }

    /// The revision whose files it ran before its last change.
    pub fn previous(&self) -> Result<&Revision> {
        let newest = self.newest.as_ref().filter(|it| it.revision == self.revision);
        let newest =
            newest.context("the line runs its file, so there is no revision to take back")?;
        // To take back a claim is to give it up.
        Ok(if newest.claims.is_empty() { &newest.replaces } else { &newest.revision })
    }

    /// Reads the points that control uses, and works out what `file` would do.
    pub async fn propose(
        mut self,
        dir: &Path,
        manifest: &Manifest,
        file: &LineFile,
        author: &str,
        are_isolated: bool,
    ) -> Result<Proposal> {
        let revision = self.revision.clone();
        let old = tokio::task::spawn_blocking(move || revision.line()).await??;
        let (line, claims) = (&*file.line.name, &file.line.claims_beyond(&old));
        Taker { dir, line, claims, are_isolated }.ask_the_others().await?;
        let words = Words::of(&LineClient::new(manifest, line)).await;
        if file.line.members().iter().any(|it| !old.members().contains(it)) {
            Credentials::open_in_turn(dir)?.check_newcomers(&file.line)?;
        }
        let mut valueless = std::collections::BTreeSet::new();
        for names in used_points(&old, &file.line).chunks(POINTS_PER_READ) {
            let readings = self.copy.read(names).await?.points;
            valueless
                .extend(readings.iter().filter(|it| it.1.value.is_none()).map(|it| it.0.clone()));
            self.present.note(&old, readings);
        }
        self.present
            .ask_the_holder(&LineClient::new(manifest, &old.name), self.revision.number())
            .await;
        let (file, author) = (file.clone(), author.to_owned());
        let dirs = dirs_of(dir, manifest, &file.line.name);
        let has_neighbours = manifest.lines().len() > 1;
        let propose = move || self.proposal(&file, author, dirs, &words, has_neighbours);
        Ok(Proposal { valueless, ..tokio::task::spawn_blocking(propose).await?? })
    }

    /// Call it before the next deed is made.
    fn note_absent_points(&mut self) {
        let Present { meanings, dormant, .. } = &mut self.present;
        meanings.note_absent(dormant.keys(), || self.newest.as_ref()?.replaces.line().ok());
        for it in self.newest.iter_mut() {
            it.meanings.clone_from(meanings);
        }
    }

    fn proposal(
        mut self,
        file: &LineFile,
        author: String,
        dirs: Vec<LineDir>,
        words: &Words,
        has_neighbours: bool,
    ) -> Result<Proposal> {
        self.note_absent_points();
        let serving = Vec::from_iter(self.serving.iter().map(String::as_str));
        let (mut next, mut plan) =
            Plan::of_revision(&self.revision, file, &self.present, &serving)?;
        let (concerned, claims) = self.foresee(file, words)?;
        if let Some((step, claims)) = claims
            && has_neighbours
        {
            if plan.steps.is_empty() {
                plan.steps.push(Step::Text(Vec::new()).to_string());
            }
            plan.steps.insert(step, claiming(&claims));
            let number = next.number();
            next = next.above(number);
        }
        let next = next.above(self.logged);
        let (applied, given_up_before) =
            (applied_now(&next, author, plan.summary()), self.given_up()?);
        let mut deed = Deed::new(self.identity, self.newest, [self.revision, next], applied);
        for value in &plan.values {
            if let Fate::Settled(to) | Fate::Revised(to) = value.fate {
                deed.settled.push(Settlement { point: value.point.clone(), from: value.now, to });
            }
        }
        Ok(Proposal { concerned, given_up_before, ..Proposal::in_place_of(dirs, plan, deed) })
    }

    /// Waits until the gateways have let go of the outputs that its last text took from them. If that takes a person's
    /// word that some `are_isolated`, it saves that. It also saves that a pair has let go, which both partners must know.
    /// Returns the revision that the line then runs.
    pub async fn await_letting_go(
        &self,
        (dir, author): (&Path, &str),
        line: &LineClient,
        are_isolated: bool,
    ) -> Result<u64> {
        let Some(given_up) = self.given_up()? else { return Ok(self.revision.number()) };
        given_up.await_word(line, are_isolated).await?;
        let must_vouch = are_isolated && given_up.lacks_a_word(line).await;
        let left_safe = given_up.left_safe_by_pairs(line).await;
        if !must_vouch && left_safe.is_empty() {
            note_finished(dir, line.name(), self.revision.number());
            return Ok(self.revision.number());
        }
        let running = Self::of(line).await?;
        ensure!(
            running.revision == self.revision,
            "another revision of {} was applied meanwhile",
            line.name()
        );
        let summary = if must_vouch { "vouch for" } else { "let go of" };
        let mut deed = running.repeated(author.into(), format!("{summary} the removed outputs"));
        deed.cede(left_safe);
        if must_vouch {
            deed.vouch();
        }
        save_aside(dir, line, &deed).await?;
        if !must_vouch {
            note_finished(dir, line.name(), deed.revision.number());
        }
        Ok(deed.revision.number())
    }

    /// The next revision, with the same files and nodes. A rollback still takes back the last edit.
    fn repeated(mut self, author: String, summary: String) -> Deed {
        self.note_absent_points();
        let next = self.revision.clone().above(self.logged.max(self.revision.number()));
        let applied = applied_now(&next, author, summary);
        let earlier = self.newest.as_ref().filter(|it| it.revision == self.revision);
        let earlier = earlier.map_or(self.revision, |it| it.replaces.clone());
        Deed::new(self.identity, self.newest, [earlier, next], applied)
    }

    /// Makes the plant's files and lists say what the line now runs. Returns the nodes that it has listed.
    pub fn write_nodes(&self, dir: &Path) -> Result<Vec<String>> {
        let file = self.write_text(dir)?;
        if !self.revision.lists_its_nodes() {
            return Ok(Vec::new());
        }
        Credentials::open_in_turn(dir)?.follow_nodes(&file.line.name)
    }

    /// The same for the files alone.
    fn write_text(&self, dir: &Path) -> Result<LineFile> {
        let file = LineFile::of(self.revision.line()?, self.revision.text().into());
        self.write_files(dir, &Manifest::load(dir)?, &file).map(|_| file)
    }

    /// Finishes what an earlier command may have left undone. See [`Proposal::apply`].
    pub fn write_files(
        &self,
        dir: &Path,
        manifest: &Manifest,
        file: &LineFile,
    ) -> Result<Vec<PathBuf>> {
        match self.newest.as_ref().zip(self.signed.as_ref()) {
            Some(newest) => write_files(dir, manifest, newest, file),
            None => Sent::of(dir, &file.line.name).forget().map(|()| Vec::new()),
        }
    }
}

impl Proposal {
    /// It is to replace whatever files these directories have.
    fn in_place_of(dirs: Vec<LineDir>, plan: Plan, mut deed: Deed) -> Self {
        let found = dirs
            .into_iter()
            .filter_map(|it| Some((LineFile::load_as_applied(&it.config()).ok()?, it)));
        let (mut drafts, mut stale) = (Vec::new(), Vec::new());
        for (found, line_dir) in found {
            let revision = Revision::first(&found.text, &found.line);
            if !deed.supersedes(revision.digest()) {
                drafts.push((line_dir, found));
            }
            stale.push(revision);
        }
        for it in stale {
            deed.supersede(it);
        }
        deed.meanings.clone_from(&plan.meanings);
        let (concerned, valueless) = Default::default();
        Self { plan, deed, drafts, concerned, given_up_before: None, valueless }
    }

    /// Whether the line had this point, and no value for it, when the plan was made.
    pub fn had_no_value(&self, point: &str) -> bool {
        self.valueless.contains(point)
    }

    /// The number that it would have.
    pub fn number(&self) -> u64 {
        self.deed.revision.number()
    }

    /// Copies aside the unapplied edits that it is about to overwrite, and says where to.
    pub fn keep_drafts(&self) -> Result<Vec<PathBuf>> {
        let keep = |(line_dir, draft): &(LineDir, LineFile)| {
            let aside = unapplied(line_dir, self.number());
            write_file(&aside, draft).map(|()| aside.config())
        };
        self.drafts.iter().map(keep).collect()
    }

    /// Signs it, and has it saved in the line's log, once the revision before it has taken full effect.
    pub async fn apply(
        &self,
        dir: &Path,
        line: &LineClient,
        key: &ArbiterKey,
        are_isolated: bool,
    ) -> Result<()> {
        let mut deed = self.deed.clone();
        if are_isolated {
            deed.vouch();
        }
        if let Some(earlier) = self.given_up_before.clone() {
            let next = &deed.revision.line()?;
            let unsettled = earlier.make_way_for(next, line, are_isolated).await;
            deed.former_devices.unsettled.extend(unsettled.context("nothing was changed")?);
        }
        save(dir, line, &deed, key).await
    }

    /// Waits until the gateways have let go of the outputs that it takes from them. Returns the revision that the line then runs.
    pub async fn await_letting_go(
        &self,
        (dir, author): (&Path, &str),
        line: &LineClient,
        are_isolated: bool,
    ) -> Result<u64> {
        let deed = self.deed.clone();
        let given_up = tokio::task::spawn_blocking(move || GivenUp::by(&deed)).await??;
        given_up.await_word(line, are_isolated).await?;
        if !given_up.left_safe_by_pairs(line).await.is_empty() {
            let running = Running::of(line).await?;
            return running.await_letting_go((dir, author), line, are_isolated).await;
        }
        if !given_up.sections.is_empty() {
            note_finished(dir, line.name(), self.number());
        }
        Ok(self.number())
    }

    /// Makes the plant's lists name the machines as `file` does. Its own files must have been written.
    fn write_machines(
        dir: &Path,
        manifest: &Manifest,
        LineFile { line, .. }: &LineFile,
    ) -> Result<()> {
        let mut nodes = manifest.nodes().filter(|it| it.line == line.name);
        if nodes.any(|it| {
            line.node_named(&it.id).is_some_and(|node| line.host_of(node) != it.machine())
        }) {
            Credentials::open_in_turn(dir)?.follow_nodes(&line.name)?;
        }
        Ok(())
    }

    /// Makes the plant's own files say what the line now runs, for `baton check` and for the next edit.
    pub fn write_files(
        &self,
        dir: &Path,
        manifest: &Manifest,
        file: &LineFile,
        key: &ArbiterKey,
    ) -> Result<Vec<PathBuf>> {
        let kept = write_files(
            dir,
            manifest,
            (&self.deed, &self.deed.signed(|text| key.sign(text))),
            file,
        )?;
        Self::write_machines(dir, manifest, file).map(|()| kept)
    }
}

/// Keeps another command on this machine from changing a line, and its files, until the result is dropped.
pub fn lock(dir: &Path, line: &str) -> Result<File> {
    let lock = File::open(PlantDir::new(dir).line(line).path())?;
    ensure!(
        lock.try_lock().is_ok(),
        "another revision is being applied to {line}, and this one has changed nothing; look at `baton revisions`, and apply again"
    );
    Ok(lock)
}

async fn save(dir: &Path, line: &LineClient, deed: &Deed, key: &ArbiterKey) -> Result<()> {
    let signed = deed.signed(|text| key.sign(text));
    ensure!(
        signed.0.len() <= Signed::LARGEST,
        "with the files that it replaces, the revision packs to {} kB, and {} is the most; stop the line and add `--stopped`",
        signed.0.len() >> 10,
        Signed::LARGEST >> 10
    );
    let sent = Sent::of(dir, line.name());
    let was_in_doubt = sent.exists();
    sent.note(deed.revision.number()).context("the revision was not sent")?;
    let saved = progress::save(line, &SignedRevision::from(&signed)).await;
    let is_refused = saved.as_ref().is_err_and(|it| it.is::<crate::client::Error>());
    if is_refused && !was_in_doubt {
        sent.forget()?;
    }
    saved
}

/// Saves a revision that changes no file, for which no plan was shown.
async fn save_aside(dir: &Path, line: &LineClient, deed: &Deed) -> Result<()> {
    save(dir, line, deed, &plants_key(dir)?).await?;
    await_nodes(line, deed.revision.number(), |_| ()).await?;
    Running::of(line).await?.write_text(dir).map(drop)
}

fn applied_now(revision: &Revision, author: String, summary: String) -> Applied {
    let unix_ms =
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    Applied { number: revision.number(), author, unix_ms, summary }
}

/// What the revision that saves these claims does.
fn claiming(claims: &[Claim]) -> String {
    format!("claim {} before the other lines", other_lines::names(claims))
}

/// Of the points that `old` has: all but the sensors that neither revision's control reads.
fn used_points<'a>(old: &'a Line, new: &'a Line) -> Vec<&'a str> {
    let inputs = [old, new].into_iter().flat_map(|line| {
        line.gateways.iter().flat_map(|it| &it.inputs).map(|&it| line.catalog.point(it).name)
    });
    let others =
        old.catalog.ids().filter(|&it| !matches!(old.catalog.kind(it), PointKind::Measured(_)));
    inputs
        .filter(|it| old.catalog.find(it).is_some())
        .chain(others.map(|it| old.catalog.point(it).name))
        .collect()
}

/// The line's own directory, and those in the hosts' shares.
fn dirs_of(dir: &Path, manifest: &Manifest, line: &str) -> Vec<LineDir> {
    let shares = manifest.nodes().filter(|it| it.line == line).map(|it| it.line_dir(dir));
    let mut dirs = Vec::from_iter(shares.chain([PlantDir::new(dir).line(line)]));
    dirs.sort_by_key(|it| it.config());
    dirs.dedup_by_key(|it| it.config().canonicalize().ok());
    dirs
}

/// In the order that [`Deed::supersede`] expects.
fn write_file(line_dir: &LineDir, file: &LineFile) -> Result<()> {
    files::write_sources(line_dir, &file.line)?;
    files::write_public(&line_dir.config(), file.text.as_bytes())
}

/// A file that someone has edited since the plan is left alone. Returns where it has put edits that do not load.
fn write_files(
    dir: &Path,
    manifest: &Manifest,
    (deed, signed): (&Deed, &Signed),
    file: &LineFile,
) -> Result<Vec<PathBuf>> {
    let mut kept = Vec::new();
    for line_dir in
        dirs_of(dir, manifest, &file.line.name).into_iter().filter(|it| it.path().exists())
    {
        let path = line_dir.path();
        RevisionFile::new(path)
            .save(signed)
            .with_context(|| format!("cannot write in {}", path.display()))?;
        let found = LineFile::load_as_applied(&line_dir.config())
            .map(|it| Revision::first(&it.text, &it.line));
        let is_stale = match found {
            Ok(it) => deed.supersedes(it.digest()) && !it.has_files(&file.text, &file.line),
            // A command that was cut short leaves new programs beside the old file, and those may not load together.
            Err(_) => {
                kept.extend(keep_edits(&line_dir, deed)?);
                true
            }
        };
        if is_stale {
            write_file(&line_dir, file)?;
        }
    }
    let plant = baton_files::layout::PlantDir::new(dir);
    if let Some(records) = crate::arbiter::records_of(&plant, &file.line.name) {
        files::create_dir(&records)?;
        RevisionFile::new(&records)
            .save(signed)
            .context("cannot tell the arbiter of the revision")?;
    }
    Sent::of(dir, &file.line.name).forget().map(|()| kept)
}

/// Copies aside each file that a deed would overwrite, and that is neither its own nor that of the revision before.
fn keep_edits(line_dir: &LineDir, deed: &Deed) -> Result<Vec<PathBuf>> {
    let files_of = |revision: &Revision, dir: &LineDir| {
        let sources = revision.sources().iter();
        let sources = sources.map(|(name, text)| (dir.path().join(name), text.clone()));
        Vec::from_iter(sources.chain([(dir.config(), revision.text().to_owned())]))
    };
    let (new, old) = (files_of(&deed.revision, line_dir), files_of(&deed.replaces, line_dir));
    let (aside, mut kept) = (unapplied(line_dir, deed.revision.number()), Vec::new());
    for (path, _) in new.iter().filter(|(path, _)| path.exists()) {
        let found = fs::read(path)?;
        if !new.iter().chain(&old).any(|(at, text)| at == path && text.as_bytes() == found) {
            let place = aside.path().join(path.strip_prefix(line_dir.path())?);
            files::write_public(&place, &found)?;
            kept.push(place);
        }
    }
    Ok(kept)
}

/// A new folder for the edits that a revision overwrites.
fn unapplied(line_dir: &LineDir, revision: u64) -> LineDir {
    let mut folder = line_dir.path().join(format!("unapplied.{revision}"));
    while folder.exists() {
        folder.as_mut_os_string().push("+");
    }
    LineDir::new(folder)
}
