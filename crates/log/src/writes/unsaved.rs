//! A survivor never appends. It keeps its writes on its own disk, and they are merged in their order when there is a leader again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_model::LocalTime;

use super::slips::{SavedSlips, Slips};
use super::{LARGEST_REQUEST, LONGEST_WAIT, Requests, adoption, old_keys};
use crate::entry::size_of;
use crate::node::Node;
use crate::{Effect, Error, Event, Mark, Merge, Operation, Request, Slip, Ticket, Version};

/// A survivor refuses a write once it holds so many values. Those that it has since replaced do not count.
const MOST_VALUES: usize = 100_000;

/// A merge that would lose waits so long for an earlier survivor's, which may replace the write that beats it.
const HELD_BACK: Duration = Duration::from_millis(300);

/// If no leader has judged it after so long, we drop the value ourselves. Control has left it by then, and it must not come back.
const DROPPED_AFTER: Duration = Duration::from_secs(3);

/// The disk holds the memo as the last of the inherited merges. Its values have no names, so no release uses them.
pub(crate) const MEMO: (u32, u64) = (0, u64::MAX);

/// A write for a survivor to take.
#[derive(Clone, Debug)]
pub struct LoneWrite {
    /// By name, since they need have no register yet, as on an empty disk.
    pub values: BTreeMap<String, f64>,
    /// It comes after this version, even if our log lacks that.
    pub after: Version,
    /// Whether it only puts back what the line had at that version, and so gives way to any later write.
    pub is_restoring: bool,
    /// If a client waits for it: when it is too late to begin. Such a write is taken back if it fails, and any other is kept.
    pub deadline: Option<LocalTime>,
    /// Its key and its record.
    pub slip: Option<Slip>,
}

#[derive(Clone, Debug)]
pub(crate) struct Unsaved {
    /// In the order of their serials.
    merges: Vec<Merge>,
    /// The serials of those that control has written in this life.
    replies: BTreeSet<(u32, u64)>,
    slips: Slips,
    memo: Vec<f64>,
    changes: u64,
    /// The serial of our last write.
    last: (u32, u64),
    syncing: Vec<Syncing>,
    /// The last commit and the count of changes when we last looked for merges that have been judged.
    looked_at: Option<(Mark, u64)>,
    /// Since when we have held a value that would lose.
    beaten_at: Option<LocalTime>,
    /// While our writes go in several entries: all of them as they were at the first, and the last that has been sent.
    series: Option<(Vec<Merge>, (u32, u64))>,
    in_flight: Option<Ticket>,
}

/// A write on its way to the disk. It may yet fail, so until then it replaces no other, and is not merged.
#[derive(Clone, Debug)]
struct Syncing {
    ticket: Ticket,
    serial: (u32, u64),
    has_client: bool,
    stage: Stage,
    deadline: LocalTime,
}

#[derive(Clone, Debug)]
enum Stage {
    /// What a failing disk is given may still reach our next life. So it first has to complete a save, beyond so many.
    /// Where there is no time for that, its last save must do.
    TryingDisk { successes: u64, until: LocalTime, slip: Option<Slip> },
    /// It is answered once so many changes are on the disk.
    Saving(u64),
}

impl Syncing {
    fn is_trying_disk(&self) -> bool {
        matches!(self.stage, Stage::TryingDisk { .. })
    }

    /// Its slip, until that is given to the disk.
    fn slip(&mut self) -> Option<&mut Slip> {
        let Stage::TryingDisk { slip, .. } = &mut self.stage else { return None };
        slip.as_mut()
    }
}

fn is_beaten(node: &Node, merge: &Merge) -> bool {
    merge.values.iter().any(|it| node.history.state().beaten(it).is_some())
}

fn is_inherited(merge: &Merge) -> bool {
    merge.serial.0 == 0
}

impl Unsaved {
    pub fn new(mut merges: Vec<Merge>, found: Vec<Slip>) -> Self {
        let memo = merges.extract_if(.., |it| it.serial == MEMO).flat_map(|it| it.values);
        let memo = memo.map(|it| it.1).collect();
        let mut slips = Slips::default();
        let old = old_keys::take_from(&mut merges);
        found.into_iter().chain(old).for_each(|it| slips.push(0, it));
        Self {
            merges,
            replies: BTreeSet::new(),
            slips,
            memo,
            changes: 0,
            last: (0, 0),
            syncing: Vec::new(),
            looked_at: None,
            beaten_at: None,
            series: None,
            in_flight: None,
        }
    }

    /// How often what is to be on the disk has changed.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    pub fn awaits_disk(&self) -> bool {
        !self.syncing.is_empty()
    }

    pub fn merges_to_save(&self) -> Vec<Merge> {
        let untried = BTreeSet::from_iter(
            self.syncing.iter().filter(|it| it.is_trying_disk()).map(|it| it.serial),
        );
        let values = self.memo.iter().map(|&it| (String::new(), it, Version::INITIAL));
        let memo =
            (!self.memo.is_empty()).then(|| Merge { serial: MEMO, values: values.collect() });
        let (inherited, written) = self.split();
        let tried = written.iter().filter(|it| !untried.contains(&it.serial));
        inherited.iter().chain(&memo).chain(tried).cloned().collect()
    }

    pub fn memo(&self) -> &[f64] {
        &self.memo
    }

    pub fn set_memo(&mut self, memo: Vec<f64>) {
        (self.memo, self.changes) = (memo, self.changes + 1);
    }

    /// For a file that has so many changes, or is new.
    pub fn slips_to_save(&self, synced: Option<u64>) -> Option<SavedSlips> {
        self.slips.lacked_after(synced)
    }

    pub fn slips(&self) -> impl ExactSizeIterator<Item = &Slip> {
        self.slips.iter()
    }

    /// A token ends with its survivor's life, so serials that start afresh under each are never used twice.
    pub fn write(
        &mut self,
        node: &mut Node,
        ticket: Ticket,
        token: u32,
        LoneWrite { values, after, is_restoring, deadline, slip }: LoneWrite,
    ) -> Result<Version, Error> {
        // The survivor runs on its uncommitted entries too, so it replaces those.
        let earlier = self.split().1.iter().filter_map(|it| it.values.first()).map(|it| it.2);
        let known = earlier.fold(Version::of(node.history.tip().position), Ord::max);
        let after = if is_restoring { after } else { after.max(known) };
        let values = values.into_iter().map(|(name, value)| (name, value, after));
        let merge = Merge { serial: (token, self.last.1 + 1), values: values.collect() };
        if size_of(&Request::from(Operation::Merge(merge.clone()))) > LARGEST_REQUEST {
            return Err(Error::TooLarge);
        }
        if self.is_full() {
            self.prune();
        }
        if self.is_full() {
            return Err(Error::Busy);
        }
        let (serial, version) = (merge.serial, Version::of_survivor(after, merge.serial));
        self.last = serial;
        // A key alone needs only its slip.
        if !merge.values.is_empty() {
            self.insert(merge);
        }
        let stage = match deadline {
            Some(deadline) => {
                node.saver.wants_probe = true;
                Stage::TryingDisk {
                    successes: node.saver.successes(),
                    until: deadline,
                    slip: slip.map(|it| Slip { version, ..it }),
                }
            }
            None => {
                self.replies
                    .retain(|it| self.merges.binary_search_by_key(it, |it| it.serial).is_ok());
                self.replies.insert(serial);
                self.changes += 1;
                Stage::Saving(self.changes)
            }
        };
        let (has_client, deadline) = (deadline.is_some(), node.now() + LONGEST_WAIT);
        self.syncing.push(Syncing { ticket, serial, has_client, stage, deadline });
        Ok(version)
    }

    fn is_full(&self) -> bool {
        self.merges.iter().map(|it| it.values.len()).sum::<usize>() >= MOST_VALUES
    }

    /// Whether neither this write nor an earlier one may yet fail.
    fn is_firm(&self, serial: (u32, u64)) -> bool {
        self.syncing.iter().find(|it| it.has_client).is_none_or(|it| serial < it.serial)
    }

    /// The places of the writes that are ready to be merged.
    fn firm(&self) -> std::ops::Range<usize> {
        self.split().0.len()..self.merges.partition_point(|it| self.is_firm(it.serial))
    }

    /// Drops every value that a later write has replaced.
    fn prune(&mut self) {
        let (firm, mut later) = (self.firm(), BTreeSet::new());
        for merge in self.merges[firm].iter_mut().rev() {
            merge.values.retain(|it| later.insert(it.0.clone()));
        }
        self.merges.retain(|it| !it.values.is_empty());
    }

    fn insert(&mut self, merge: Merge) {
        if let Err(place) = self.merges.binary_search_by_key(&merge.serial, |it| it.serial) {
            self.merges.insert(place, merge);
        }
    }

    fn drop_replaced_by(&mut self, serial: (u32, u64)) {
        let later = self.merges.iter().filter(|it| it.serial == serial).flat_map(|it| &it.values);
        let names = BTreeSet::from_iter(later.map(|it| it.0.clone()));
        // That is worth no save of its own.
        self.merges.retain(|it| {
            is_inherited(it)
                || it.serial >= serial
                || it.values.iter().any(|it| !names.contains(&it.0))
        });
    }

    /// Takes out those that are unwanted, and returns them.
    fn take(&mut self, mut is_unwanted: impl FnMut(&Merge) -> bool) -> Vec<Merge> {
        let taken = Vec::from_iter(self.merges.extract_if(.., |it| is_unwanted(it)));
        self.changes += u64::from(!taken.is_empty());
        taken
    }

    /// Takes back these writes, with their slips. Returns those that still had values.
    fn withdraw(&mut self, is_unwanted: impl Fn((u32, u64)) -> bool) -> Vec<Merge> {
        if self.slips.remove(|it| is_unwanted(it.version.serial())) {
            self.rewrite_slips();
        }
        self.take(|it| is_unwanted(it.serial))
    }

    /// The records of later writes must not say that they replaced one that has failed.
    fn pass_over(&mut self, failed: &Slip) {
        let mut values = BTreeMap::from_iter(failed.values.iter().map(|it| (&it.0, (it.1, it.2))));
        let all = self.slips.iter_mut().chain(self.syncing.iter_mut().filter_map(Syncing::slip));
        let later = all.filter(|it| it.version.serial() > failed.version.serial());
        for (name, was, _) in later.flat_map(|it| &mut it.values) {
            if let Some((earlier, _)) = values.remove(&*name).filter(|it| Some(it.1) == *was) {
                *was = earlier;
            }
        }
        if self.slips().any(|it| it.version.serial() > failed.version.serial()) {
            self.rewrite_slips();
        }
    }

    fn rewrite_slips(&mut self) {
        self.changes += 1;
        self.slips.rewritten_at = self.changes;
    }

    /// The reseed of this number went without us, and what it gave up must not come back.
    pub fn give_up_before(&mut self, reseed: u32) -> bool {
        self.series = None;
        self.withdraw(|serial| serial.0 <= reseed).iter().any(|it| !is_inherited(it))
    }

    pub fn set_inherited(&mut self, inherited: Vec<Merge>) {
        assert!(inherited.iter().all(is_inherited), "no token has the number zero");
        if inherited != self.split().0 {
            self.take(is_inherited);
            inherited.into_iter().for_each(|it| self.insert(it));
            self.changes += 1;
        }
    }

    /// What is only inherited, and what is to be merged.
    pub fn split(&self) -> (&[Merge], &[Merge]) {
        self.merges.split_at(self.merges.partition_point(is_inherited))
    }

    fn drop_beaten(&mut self, node: &mut Node) {
        let (state, mut beaten) = (node.history.state(), Vec::new());
        // No leader will judge these values, so a slip that does not list all of its own must show one of them.
        for slip in self.slips.iter_mut().filter(|it| state.winners_over(it).is_empty()) {
            let at = self.merges.binary_search_by_key(&slip.version.serial(), |it| it.serial);
            let mut values = at.into_iter().flat_map(|at| &self.merges[at].values);
            if let Some((name, value, _)) =
                values.find(|it| state.beaten(it).is_some_and(|at| state.at(at).value != it.1))
            {
                slip.values.push((name.clone(), None, *value));
                slip.more = slip.more.saturating_sub(1);
            }
        }
        for merge in self.merges.iter_mut().filter(|it| !is_inherited(it)) {
            merge.values.retain(|it| state.beaten(it).map(|at| beaten.push((at, it.1))).is_none());
        }
        self.merges.retain(|it| !it.values.is_empty());
        self.rewrite_slips();
        node.report(Event::Beaten(beaten));
    }

    /// Returns whether a write is on the disk, once that or its failure is certain.
    fn follow(&mut self, node: &Node, write: &mut Syncing) -> Option<bool> {
        match &mut write.stage {
            Stage::TryingDisk { until, .. } if node.timer.has_come(*until) => return Some(false),
            // Its own save may take as long again, so it is too late. But a halt gets to control only while its client waits.
            Stage::TryingDisk { .. } if write.deadline - node.now() <= LONGEST_WAIT / 2 => {}
            Stage::TryingDisk { successes, slip, .. }
                if node.saver.successes() > *successes || node.saver.is_idle_and_slow() =>
            {
                self.changes += 1;
                slip.take().into_iter().for_each(|it| self.slips.push(self.changes, it));
                write.stage = Stage::Saving(self.changes);
            }
            Stage::Saving(change)
                if node.saver.synced().is_some_and(|it| it.unsaved >= *change) =>
            {
                return Some(true);
            }
            _ => {}
        }
        node.timer.has_come(write.deadline).then_some(false)
    }

    pub fn advance(&mut self, node: &mut Node) {
        let mut failed = Vec::new();
        for mut write in std::mem::take(&mut self.syncing) {
            match self.follow(node, &mut write) {
                None => self.syncing.push(write),
                Some(true) => {
                    self.drop_replaced_by(write.serial);
                    node.effects.push_back(Effect::Kept(write.ticket));
                }
                Some(false) => {
                    let given = self.slips().find(|it| it.version.serial() == write.serial);
                    failed.extend(given.or(write.slip().as_deref()).cloned());
                    self.withdraw(|serial| write.has_client && serial == write.serial);
                    node.effects.push_back(Effect::Answer(write.ticket, Err(Error::NoMajority)));
                }
            }
        }
        failed.iter().rev().for_each(|it| self.pass_over(it));

        let now = (node.history.committed(), self.changes);
        if self.looked_at.replace(now) != Some(now) {
            self.take(|merge| !is_inherited(merge) && node.history.state().has_judged(merge));
            self.slips.drop_while(|it| node.history.state().has_entered(it));
            let is_any_beaten = self.split().1.iter().any(|it| is_beaten(node, it));
            self.beaten_at = is_any_beaten.then(|| self.beaten_at.unwrap_or(node.now()));
        }
        if self.beaten_at.take_if(|&mut at| node.timer.has_come(at + DROPPED_AFTER)).is_some() {
            self.drop_beaten(node);
        }
    }

    /// One request is in flight at a time, so no write overtakes an earlier one. Call this while there is a leader.
    pub fn submit(&mut self, node: &Node, requests: &mut Requests) {
        let holds_back = self.beaten_at.is_some_and(|at| !node.timer.has_come(at + HELD_BACK));
        self.in_flight.take_if(|ticket| !requests.is_open(*ticket));
        if self.in_flight.is_none()
            && node.is_serving()
            && !holds_back
            && let Some(request) = self.next_operation(node).map(Request::from)
        {
            self.in_flight = requests.begin(node, request, node.now() + super::LONGEST_MERGE).ok();
        }
    }

    fn next_operation(&mut self, node: &Node) -> Option<Operation> {
        let state = node.history.state();
        let series = self.series.take().filter(|it| state.set_aside_by(node.me.copy) == Some(it.1));
        let (begun, follows) = series.unzip();
        let merges = begun.as_deref().unwrap_or(&self.merges[self.firm()]);
        let end = begun.as_ref().and_then(|it| it.last()).map(|it| it.serial);
        let is_covered = |serial| self.is_firm(serial) && end.is_none_or(|end| serial <= end);
        let slips = self.slips().take_while(|it| is_covered(it.version.serial()));
        let Some(adoption) = adoption::pack(state, (merges, &self.replies), slips, follows) else {
            return merges.first().cloned().map(Operation::Merge);
        };
        if let Some(last) = adoption.writes.last().filter(|_| adoption.has_more) {
            let all = begun.unwrap_or_else(|| self.merges[self.firm()].to_vec());
            self.series = Some((all, last.serial));
        }
        (adoption != Default::default()).then(|| Operation::Adopt(adoption.into()))
    }
}
