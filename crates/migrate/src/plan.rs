//! Decides what to do with each file of one line.

use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_files::disk::{EpochFile, PositionsFile, RevisionFile, checked};
use baton_files::layout::LineDir;
use baton_log::disk::{Disk, MemoryDisk, frames};
use baton_log::earlier::{convert_format_7, earlier_format, is_format_7};
use baton_log::{Loss, Recovered, State, Store};
use baton_model::{CopyId, Epoch, GatewayId, Line, NodeId, Owner};
use baton_os::retry::once_released;
use serde::Serialize;

use crate::merge::{Merged, merge};
use crate::old::{EpochText, Name, PointFile, PositionsText, is_old_format, relabelled};
use crate::step::{Step, contents, is_kept, keep, kept};
use crate::verdicts::{Verdict, are_enough, judge};
use crate::{Edit, first};

pub(crate) const POINTS: &str = "points.log";
const CEILING: &str = "ceiling";
const POSITIONS: &str = "positions";

/// What a migration of one line will do. No node can start on a directory that it has read, while this exists.
#[derive(Debug, Default)]
pub struct Plan {
    /// To be performed in this order. There are none if the line needs no migration.
    pub steps: Vec<Step>,
    /// The same, for a person.
    pub summary: Summary,
    pub(crate) locks: Vec<File>,
}

/// What was found, and what the line will begin with.
#[derive(Debug, Default, Serialize)]
pub struct Summary {
    /// The line's name.
    pub line: String,
    /// Each node's disk.
    pub disks: Vec<DiskSummary>,
    /// How many written points have a value.
    pub values: usize,
    /// How many of those values only a survivor had. They become saved.
    pub unsaved_values: usize,
    /// How many ids of actions are remembered.
    pub actions: usize,
    /// How many writes are left out because they failed.
    pub failed_writes: usize,
    /// Whether the other copies have gone on under this release, so that an old disk is only set aside.
    pub has_moved_on: bool,
    /// Whether the copies had logs already, so that each keeps its own and nothing is merged.
    pub keeps_logs: bool,
    /// Whether so many disks are bad that saved writes may be missing.
    pub needs_reseed: bool,
    /// The line's files and revisions that are replaced.
    pub edited: Vec<PathBuf>,
    /// What an edited file changes.
    pub differences: Vec<String>,
}

/// One node's disk.
#[derive(Debug, Serialize)]
pub struct DiskSummary {
    /// The node's name.
    pub node: String,
    /// Its data directory.
    pub data: PathBuf,
    /// What was found there.
    pub found: Verdict,
}

/// A copy's disk, which a crash may have left migrated.
struct CopyDisk {
    path: PathBuf,
    /// Whether `path` has an old format.
    is_old: bool,
    /// What it has if it has the new one.
    log: Option<Recovered>,
}

impl CopyDisk {
    fn verdict(&self) -> Verdict {
        match self.log.as_ref().map_or(Some(Loss::Empty), Recovered::loss) {
            None => Verdict::Sound,
            Some(Loss::Empty) => Verdict::Empty,
            Some(Loss::Corrupt) => Verdict::Corrupt,
            Some(Loss::Old) => Verdict::Old,
        }
    }
}

/// What is to be migrated.
pub struct Request<'a> {
    /// The line.
    pub edit: &'a Edit,
    /// The directories that have its files, beginning with the one that `edit` has read.
    pub dirs: &'a [LineDir],
    /// Gives each node's data directory.
    pub data: &'a dyn Fn(NodeId) -> PathBuf,
    /// Whether those have been copied here from their hosts.
    pub are_gathered: bool,
    /// The copies whose disks a person knows to be this plant's.
    pub own: &'a [NodeId],
}

pub(crate) struct Planner<'a> {
    pub request: &'a Request<'a>,
    pub line: &'a Line,
    pub data: &'a dyn Fn(NodeId) -> PathBuf,
    pub plan: Plan,
}

impl Plan {
    /// Reads, and changes nothing.
    pub fn make(request: &Request) -> Result<Self> {
        let line = &request.edit.line;
        let mut planner = Planner { request, line, data: request.data, plan: Self::default() };
        planner.plan.summary.line.clone_from(&line.name);
        let running = planner.lock()?;
        // Gateways go first. Whenever this is interrupted, the old release then cannot drive on some of the copies.
        let memories = line.roster().gateway_ids().map(|gateway| planner.gateway(gateway));
        let memories = memories.collect::<Result<Vec<_>>>()?;
        planner.check_stopped(&running)?;
        planner.copies(&memories, request.own, &running)?;
        planner.line_files()?;
        planner.check_stopped(&running)?;
        Ok(planner.plan)
    }
}

/// Takes a data directory, unless a node has it. If it `waits`, a node that has just been killed has time to go.
pub(crate) fn try_lock(path: &Path, waits: bool) -> Result<Option<File>> {
    let directory = File::open(path).with_context(|| cannot_use(path))?;
    let take = || Ok(directory.try_lock()?);
    let taken = if waits { once_released(ErrorKind::WouldBlock, take) } else { take() };
    match taken {
        Ok(()) => Ok(Some(directory)),
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        Err(error) => bail!("cannot lock {}: {error}", path.display()),
    }
}

impl Planner<'_> {
    /// Returns the nodes that are running.
    fn lock(&mut self) -> Result<Vec<NodeId>> {
        let mut running = Vec::new();
        for node in self.line.roster().node_ids().filter(|&it| (self.data)(it).exists()) {
            // Processes that were killed together are gone together, so one wait will do.
            match try_lock(&(self.data)(node), running.is_empty())? {
                Some(lock) => self.plan.locks.push(lock),
                None => running.push(node),
            }
        }
        Ok(running)
    }

    fn check_stopped(&self, running: &[NodeId]) -> Result<()> {
        running.iter().find(|&&it| self.changes(it)).map_or(Ok(()), |&it| Err(self.is_running(it)))
    }

    pub fn is_running(&self, node: NodeId) -> anyhow::Error {
        let (line, node) = (&self.line.name, self.line.name_of(node));
        anyhow!("{line}/{node} is running; stop every copy and gateway of {line} first")
    }

    fn changes(&self, node: NodeId) -> bool {
        self.plan.steps.iter().any(|step| step.path().parent() == Some(&(self.data)(node)))
    }

    /// These go before all else, so a line whose disks need nothing has had them.
    fn line_files(&mut self) -> Result<()> {
        if self.plan.steps.is_empty() || self.plan.summary.has_moved_on {
            return Ok(());
        }
        let disks = Vec::from_iter(self.line.roster().node_ids().map(self.data));
        for disk in &disks {
            if let Some(deed) = RevisionFile::new(disk).load().and_then(|it| it.deed()) {
                self.request.edit.check_against(&deed)?;
            }
        }
        let steps = self.request.edit.steps(self.request.dirs, &disks)?;
        let replaced = steps.iter().map(Step::path).filter(|it| !is_kept(it));
        self.plan.summary.edited = replaced.map(Path::to_owned).collect();
        self.plan.summary.differences.splice(..0, self.request.edit.differences.shown.clone());
        self.plan.steps.splice(..0, steps);
        Ok(())
    }

    /// Gives today's heading to a gateway's file of format 4. Returns whether it is one.
    fn relabel(&mut self, path: &Path, node: NodeId) -> Result<bool> {
        let Some(text) = checked::read(path).and_then(|it| relabelled(&it)) else {
            return Ok(false);
        };
        let word = text.split(' ').next().unwrap_or_default();
        Owner::parse(word)
            .and_then(|writer| Owner::of(self.line, node).accept(&writer))
            .with_context(|| cannot_use(path))?;
        self.keep_and(Step::Write(path.into(), checked::with_checksum(&text).into()))?;
        Ok(true)
    }

    /// Returns the positions that it remembered under the old release. They mean nothing to the log.
    fn gateway(&mut self, gateway: GatewayId) -> Result<Vec<u64>> {
        let (line, node) = (self.line, gateway.into());
        let has_fence = self.fence(node)?;
        let path = (self.data)(node).join(POSITIONS);
        let read = |path: &Path| match checked::read(path) {
            Some(text) => PositionsText::parse(&text, line, node).with_context(|| cannot_use(path)),
            None => Ok(None),
        };
        self.relabel(&path, node)?;
        let present = read(&path)?;
        if let Some(old) = &present {
            let text = PositionsFile::first_text(line, gateway, old.witnessed, old.reseed);
            self.keep_and(Step::Write(path.clone(), checked::with_checksum(&text).into()))?;
        }
        self.note(node, if has_fence { Verdict::Sound } else { Verdict::Empty });
        Ok(present.or(read(&kept(&path))?).unwrap_or_default().each)
    }

    /// Converts a fence. Returns whether the node will have one.
    fn fence(&mut self, node: NodeId) -> Result<bool> {
        let file = EpochFile::new(&(self.data)(node), self.line, node);
        if self.relabel(file.path(), node)? {
            return Ok(true);
        }
        let (path, text) = (file.path(), checked::read(file.path()).unwrap_or_default());
        let old = EpochText::parse(&text, self.line, node).with_context(|| cannot_use(path))?;
        let Some(EpochText(epoch)) = old else {
            file.check_owner().with_context(|| cannot_use(path))?;
            return Ok(file.load().is_some());
        };
        self.keep_and(Step::Write(path.into(), checked::with_checksum(&file.text(epoch)).into()))?;
        Ok(true)
    }

    /// A node's fence or ceiling under the old release, even if an interrupted migration has set it aside.
    fn old_epoch(&self, node: NodeId) -> Result<Option<Epoch>> {
        let path = match node {
            NodeId::Copy(_) => (self.data)(node).join(CEILING),
            NodeId::Gateway(_) => EpochFile::new(&(self.data)(node), self.line, node).path().into(),
        };
        let read = |path: &Path| -> Result<_> {
            let text = checked::read(path).unwrap_or_default();
            let old = EpochText::parse(&text, self.line, node).with_context(|| cannot_use(path))?;
            let file = EpochFile::at(path.into(), self.line, node);
            Ok(old.map(|it| it.0).or(file.parse(&relabelled(&text).unwrap_or(text))))
        };
        Ok(read(&path)?.or(read(&kept(&path))?))
    }

    fn ceiling_above(&self, newest: Epoch) -> Result<Epoch> {
        let found = self.line.roster().node_ids().map(|node| Ok((node, self.old_epoch(node)?)));
        Ok(first::ceiling(self.line, newest, &found.collect::<Result<Vec<_>>>()?))
    }

    /// Gives each log of format 7 the ceiling, which was then in a file beside it.
    fn add_ceilings(&mut self, logs: &mut [Vec<u8>]) -> Result<()> {
        if !logs.iter().any(|log| is_format_7(log)) {
            return Ok(());
        }
        let (line, roster) = (self.line, self.line.roster());
        // These go first, so that the old release can use no more epochs. So a log that has a ceiling has the right one.
        roster.copy_ids().try_for_each(|copy| self.set_ceiling_aside(copy))?;
        let opened = roster.copy_ids().zip(&*logs).flat_map(|(copy, log)| self.open(copy, log));
        let ceiling = match opened.map(|it| it.state().ceiling()).max().unwrap_or_default() {
            Epoch::NONE => self.ceiling_above(Epoch::NONE)?,
            logged => logged,
        };
        for (copy, log) in roster.copy_ids().zip(logs).filter(|(_, log)| is_format_7(log)) {
            let path = self.log_path(copy);
            let converted = convert_format_7(log, &Owner::of(line, copy), roster, ceiling);
            *log = converted.with_context(|| cannot_use(&path))?;
            self.keep_and(Step::Write(path, log.clone()))?;
        }
        Ok(())
    }

    pub fn log_path(&self, copy: CopyId) -> PathBuf {
        (self.data)(copy.into()).join(POINTS)
    }

    /// From memory, since a file that was brought here would be taken for a backup.
    pub fn open(&self, copy: CopyId, log: &[u8]) -> Result<Recovered> {
        let owner = Owner::of(self.line, copy);
        let opened = Store::open(MemoryDisk::holding(log), owner, self.line.roster());
        Ok(opened.with_context(|| cannot_use(&self.log_path(copy)))?.1)
    }

    /// The log has taken the place of this file.
    fn set_ceiling_aside(&mut self, copy: CopyId) -> Result<()> {
        let path = (self.data)(copy.into()).join(CEILING);
        let is_due = path.exists() && !self.plan.steps.iter().any(|step| step.path() == path);
        if is_due { self.keep_and(Step::Remove(path)) } else { Ok(()) }
    }

    fn copies(&mut self, memories: &[Vec<u64>], own: &[NodeId], running: &[NodeId]) -> Result<()> {
        let (line, copies) = (self.line, Vec::from_iter(self.line.roster().copy_ids()));
        let logs = copies.iter().map(|&copy| contents(&self.log_path(copy)));
        let mut logs = logs.collect::<Result<Vec<_>>>()?;
        self.add_ceilings(&mut logs)?;
        self.convert_logs(&mut logs, running)?;
        let read = copies.iter().zip(logs).map(|(&it, log)| self.read_copy(it, log, running));
        let (disks, files): (Vec<_>, Vec<_>) = read.collect::<Result<_>>()?;
        self.check_gathered(&disks)?;
        // Old files are replaced last, so with none left there is nothing to finish.
        if !disks.iter().any(|disk| disk.is_old) {
            let sound = disks.iter().filter(|disk| disk.verdict() == Verdict::Sound).count();
            let summary = &mut self.plan.summary;
            summary.keeps_logs = !summary.has_moved_on;
            summary.needs_reseed = summary.keeps_logs && 2 * sound < disks.len();
            let newest = disks.iter().flat_map(|it| &it.log).max_by_key(|it| it.position());
            newest.map_or(Ok(()), |log| self.check_keeps(&log.latest_state()))?;
            return copies.iter().zip(&disks).try_for_each(|(&it, disk)| self.pass_over(it, disk));
        }
        let verdicts = judge(&files, memories, |at| own.contains(&copies[at].into()))
            .map_err(|at| self.may_be_foreign(copies[at]))?;
        let is_order = |name: &str, value| {
            line.catalog.find(name).is_some_and(|it| line.gateway_ordered_by(it, value).is_some())
        };
        let merged = merge(&files, &verdicts, is_order);
        let ceiling = self.ceiling_above(first::newest_epoch(&merged))?;
        let first = first::state(line, &merged).with_ceiling(ceiling);
        let has_moved_on = has_moved_on(&disks, &first);
        self.summarise(&merged, &first, has_moved_on, &verdicts);
        self.check_keeps(&first)?;
        let mut each = Vec::from_iter(copies.into_iter().zip(&disks).zip(&verdicts));
        each.sort_by_key(|((_, disk), _)| disk.is_old);
        for ((copy, disk), &verdict) in each {
            if has_moved_on && !disk.is_old {
                self.pass_over(copy, disk)?;
                continue;
            }
            let verdict = if has_moved_on { Verdict::Old } else { verdict };
            self.set_ceiling_aside(copy)?;
            let loss = if has_moved_on || !are_enough(&verdicts) { loss_of(verdict) } else { None };
            let reseed = if has_moved_on { 0 } else { first::reseed(&merged) };
            self.install(copy, disk, &first, (reseed, loss))?;
            self.note(copy.into(), verdict);
        }
        Ok(())
    }

    /// Refuses an edit that would lose one of these saved values.
    fn check_keeps(&mut self, state: &State) -> Result<()> {
        let summary = &mut self.plan.summary;
        let is_due = !self.plan.steps.is_empty() || !summary.keeps_logs;
        if is_due && !summary.has_moved_on {
            summary.differences = self.request.edit.differences.against(self.line, state)?;
        }
        Ok(())
    }

    fn read_copy(
        &self,
        copy: CopyId,
        mut bytes: Vec<u8>,
        running: &[NodeId],
    ) -> Result<(CopyDisk, PointFile)> {
        let path = self.log_path(copy);
        let (is_old, mut log) = (is_old_format(&bytes), None);
        ensure!(!is_old || !running.contains(&copy.into()), self.is_running(copy.into()));
        if !is_old && frames::Reader::new(&bytes).frame().is_some() {
            log = Some(self.open(copy, &bytes)?);
            bytes = Some(contents(&kept(&path))?)
                .filter(|it| !is_format_7(it) && earlier_format(it).is_none())
                .unwrap_or_default();
        }
        let file = PointFile::read(&bytes, self.line, copy).with_context(|| cannot_use(&path))?;
        Ok((CopyDisk { path, is_old, log }, file))
    }

    /// A directory that is missing may be on a host or a volume that has been overlooked.
    fn check_gathered(&self, disks: &[CopyDisk]) -> Result<()> {
        let directories = disks.iter().filter_map(|disk| disk.path.parent());
        let missing = directories.filter(|it| !it.exists()).map(|it| it.display().to_string());
        let missing = Vec::from_iter(missing);
        ensure!(
            2 * missing.len() < disks.len(),
            "there is no {}; bring every node's data directory to this machine and give --disks, \
             and make an empty directory for any that is lost for good",
            missing.join(" and no ")
        );
        Ok(())
    }

    fn may_be_foreign(&self, copy: CopyId) -> anyhow::Error {
        anyhow!(
            "{} may be another plant's, or the other copies' disks may be: none names its plant, they \
             do not all share a write, and its values would replace theirs. Empty whichever are not this \
             plant's. If you are sure that this one is, add `--own {}.{}`",
            (self.data)(copy.into()).display(),
            self.line.name,
            self.line.name_of(copy)
        )
    }

    /// Leaves a copy's log as it is. An old ceiling beside it can only have come from a backup.
    fn pass_over(&mut self, copy: CopyId, disk: &CopyDisk) -> Result<()> {
        self.set_ceiling_aside(copy)?;
        self.note(copy.into(), disk.verdict());
        Ok(())
    }

    fn install(
        &mut self,
        copy: CopyId,
        disk: &CopyDisk,
        first: &State,
        (reseed, loss): (u32, Option<Loss>),
    ) -> Result<()> {
        let mut file = MemoryDisk::default();
        Store::init_as(&mut file, &Owner::of(self.line, copy), first.clone(), reseed, loss)?;
        let step = Step::Write(disk.path.clone(), file.read()?);
        match &disk.log {
            None => self.keep_and(step)?,
            Some(log) if (log.extent().1, log.loss()) == (first.mark(), loss) => {}
            // The old release has run on the other disks since this one was migrated.
            Some(_) => self.plan.steps.push(step),
        }
        Ok(())
    }

    pub fn keep_and(&mut self, step: Step) -> Result<()> {
        self.plan.steps.extend(keep(step.path())?);
        self.plan.steps.push(step);
        Ok(())
    }

    fn note(&mut self, node: NodeId, verdict: Verdict) {
        let is_current = verdict == Verdict::Sound && !self.changes(node);
        let found = if is_current { Verdict::Current } else { verdict };
        let (name, disks) = (self.line.name_of(node), &mut self.plan.summary.disks);
        disks.push(DiskSummary { node: name.into(), data: (self.data)(node), found });
        disks.sort_by_key(|disk| self.line.node_named(&disk.node));
    }

    fn summarise(
        &mut self,
        merged: &Merged,
        first: &State,
        has_moved_on: bool,
        verdicts: &[Verdict],
    ) {
        let summary = &mut self.plan.summary;
        summary.has_moved_on = has_moved_on;
        if !has_moved_on {
            summary.values = merged.values.keys().filter(|it| matches!(it, Name::Point(_))).count();
            (summary.unsaved_values, summary.failed_writes) = (merged.unsaved, merged.failed);
            (summary.actions, summary.needs_reseed) =
                (first.actions().count(), !are_enough(verdicts));
        }
    }
}

/// Whether it is too late to give the line this first state: it has used another, or a majority is ready to.
fn has_moved_on(disks: &[CopyDisk], first: &State) -> bool {
    let logs = || disks.iter().filter_map(|disk| disk.log.as_ref());
    let differing = logs().filter(|log| log.loss().is_none() && log.extent().1 != first.mark());
    logs().any(Recovered::has_run) || 2 * differing.count() > disks.len()
}

fn loss_of(verdict: Verdict) -> Option<Loss> {
    match verdict {
        Verdict::Sound | Verdict::Current => None,
        Verdict::Empty => Some(Loss::Empty),
        Verdict::Corrupt => Some(Loss::Corrupt),
        Verdict::Old | Verdict::Unrelated => Some(Loss::Old),
    }
}

pub(crate) fn cannot_use(path: &Path) -> String {
    format!("cannot use {}", path.display())
}
