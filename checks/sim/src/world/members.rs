//! An engineer who adds, removes and moves copies, by the steps that `baton apply` takes.
//!
//! Each seat has one machine. Traces and the audit know a copy by its seat's letter, whatever name its file gives it.

use std::sync::Arc;
use std::time::Duration;

use baton_audit::State;
use baton_model::{CopyId, Fate, Line, NodeId, Revision, Roster, Step};

use super::{Event, World, trace};
use crate::disk::DataDir;
use crate::network::Link;
use crate::{Damage, ms};

/// For how long a copy runs on once it has heard that it is to stop.
const LINGERING: Duration = ms(1_000);

/// The file that a line is to be taken to.
#[derive(Clone, Debug, PartialEq)]
pub struct Aim {
    /// For each copy, numbers that stand for its name and its address. The first copies count up from (0, 0).
    pub copies: Vec<(u8, u8)>,
    /// Whether every point has another id than at first.
    pub is_revised: bool,
}

pub(super) struct Members {
    /// From the first on. The last may be only proposed.
    revisions: Vec<(Revision, Arc<Line>)>,
    saved: u64,
    file: (String, Line),
    /// Those that follow the last revision.
    steps: Vec<Step>,
}

impl Members {
    pub fn line(&self, revision: u64) -> &Arc<Line> {
        &self.revisions[revision as usize - 1].1
    }

    pub fn roster(&self) -> Roster {
        self.line(self.saved).roster()
    }

    fn last(&self) -> &Revision {
        &self.revisions.last().expect("there is a first").0
    }
}

fn after(revision: &Revision, step: &Step, (text, line): &(String, Line)) -> Revision {
    revision.after(step, (text, line), 0, |_| Default::default()).expect("it was planned")
}

impl World {
    /// The nodes of the newest revision that is saved.
    pub fn roster(&self) -> Roster {
        self.members.as_ref().map_or(self.line.roster(), Members::roster)
    }

    /// From now on each call of [`Self::apply`] tries the next step to this file, whatever was under way. Returns the
    /// steps, unless the file is refused.
    pub fn aim_at(&mut self, aim: &Aim) -> Option<Vec<Step>> {
        let (members, file) =
            (self.members.as_mut()?, self.setup.file(&aim.copies, aim.is_revised));
        let steps = members.last().steps_to(&file.0, &file.1, true).ok()?;

        (members.file, members.steps) = (file, steps.clone());
        trace!(self, Story, None, "AIM {aim:?}, by {steps:?}");
        Some(steps)
    }

    /// How many revisions have yet to be saved before the line has reached its aim.
    pub fn steps_left(&self) -> usize {
        self.members
            .as_ref()
            .map_or(0, |it| it.steps.len() + it.revisions.len() - it.saved as usize)
    }

    pub(super) fn found_members(&mut self) {
        let Some(count) = self.setup.first_copies else { return };
        let file = self.setup.file(&Vec::from_iter((0..count).map(|it| (it, 0))), false);
        let first = Arc::new(self.setup.finish(file.1.clone()));
        self.judge.voters_proposed(self.now, first.roster().copies);
        for host in &mut self.hosts {
            if first.roster().has(host.node) {
                host.disk = DataDir::new(&first, host.node);
            } else {
                host.share = None;
                self.judge.node_stopped(self.now, host.node);
            }
        }
        let revisions = vec![(Revision::first(&file.0, &file.1), first)];
        self.members = Some(Members { revisions, saved: 1, file, steps: Vec::new() });
    }

    /// Makes the revision after the one that a copy is `running`, unless the engineer or the copy would wait.
    pub(super) fn propose(&mut self, copy: CopyId, running: u64) -> Option<()> {
        let members = self.members.as_ref().filter(|it| it.saved == running)?;
        let (line, voters) = (members.line(running), members.roster().voters);
        if members.last().number() == running {
            let step = members.steps.first()?;
            let is_ready = |name: &String| matches!(line.node_named(name), Some(NodeId::Copy(it)) if voters.new.contains(it) || self.state_of(it) == State::Serving);
            if matches!(step, Step::Joint(names) if !names.iter().all(is_ready)) {
                return None;
            }
            let next = after(members.last(), step, &members.file);
            let mut line = self.setup.finish(next.line().expect("it was planned"));
            line.revision.number = next.number();
            trace!(self, Story, None, "revision {} will {step}", next.number());
            if let Step::Joint(_) = step {
                self.judge.voters_proposed(self.now, line.roster().voters.new);
            }
            let members = self.members.as_mut()?;
            members.steps.remove(0);
            members.revisions.push((next, line.into()));
        }
        let have_changed = self.lease_status(copy)?.changed_voters == Some(voters.number)
            && self.hosts[copy.index()].replica(self.now)?.0.has_changed_voters(voters.number);
        let serving = self.status(copy)?.serving(copy).within(self.lease_status(copy)?.present);
        voters
            .may_become(self.line_of(running + 1).roster().voters, have_changed, serving)
            .then_some(())
    }

    /// A node has learned of a later revision. Returns whether it changes over.
    pub(super) fn meet_fate(&mut self, at: usize, new: &Line) -> bool {
        if let Some(members) = self.members.as_mut().filter(|it| it.saved < new.revision.number) {
            if members.roster().voters.are_joint() {
                self.judge.voters_retired(self.now, members.roster().voters.old_number());
            }
            members.saved = new.revision.number;
            self.install_newcomers(new);
        }
        let host = &mut self.hosts[at];
        let process = host.process.as_ref().expect("it runs");
        let fate = process.prepared.fate_in(new, host.node);
        if process.prepared.membership.dismissed.contains(&host.node) {
            return false;
        }
        if fate != Fate::Stays {
            host.disk.revision = Some(new.revision.number);
            let lingers = LINGERING * u32::from(fate == Fate::Dismissed);
            self.agenda.push(self.now + lingers, Event::Exit(at, process.boot));
        }
        fate != Fate::Forgotten
    }

    fn install_newcomers(&mut self, line: &Line) {
        let share = Some(line.revision.number);
        for node in line.roster().node_ids().filter(|&it| line.membership.joined(it) == share) {
            let at = self.position(node);
            self.stop(at);
            let host = &mut self.hosts[at];
            (host.share, host.disk) = (share, DataDir::new(line, node));
            host.disk.damage(Damage::Empty, &mut self.rng);
            host.disk.back_up();
            host.disk.keep_only_last_backup();
            host.disk.set_full(host.faults.disk_is_full);
            self.judge.disk_mended(node);
            self.apply_faults();
        }
    }

    /// Once too many disks are lost, only the plant's directory may know who is on the line. A new disk gets its files.
    pub(super) fn renew_share(&mut self, at: usize) {
        if let Some(members) = self.members.as_ref().filter(|_| self.judge.is_beyond_assumptions())
        {
            self.hosts[at].disk.revision = Some(members.saved);
        }
    }

    /// Whether a machine's files say that it is on the line.
    pub(super) fn has_a_place(&self, at: usize) -> bool {
        let host = &self.hosts[at];
        self.members.is_none()
            || host.share.is_some_and(|it| {
                self.line_of(it).fate_in(&self.line_on_disk(at), host.node) == Fate::Stays
            })
    }

    /// Whom one end takes a link's two ends for, if it has keys for both.
    pub(super) fn keys_at(&self, at: usize, link: Link) -> Option<[Option<u64>; 2]> {
        if self.members.is_none() {
            return Some([None; 2]);
        }
        let (line, ends) = (
            &self.hosts[at].process.as_ref()?.threads[link.plane as usize].revising.as_ref()?.peers,
            [link.from, link.to].map(|it| self.hosts[it].node),
        );
        ends.iter()
            .all(|&it| line.roster().has(it))
            .then(|| ends.map(|it| line.membership.joined(it)))
    }
}
