//! A survivor never appends. It keeps its writes on its own disk, and each is merged when there is a leader again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use baton_model::LocalTime;

use super::{LARGEST_REQUEST, LONGEST_WAIT, Requests};
use crate::entry::size_of;
use crate::node::Node;
use crate::{Effect, Error, Event, Mark, Merge, Operation, Request, Ticket, Version};

/// A survivor refuses a write once it holds so many values. Those that it has since replaced do not count.
const MOST_VALUES: usize = 100_000;

/// A merge that would lose waits so long for an earlier survivor's, which may replace the write that beats it.
const HELD_BACK: Duration = Duration::from_millis(300);

/// If no leader has judged it after so long, we drop the value ourselves. Control has left it by then, and it must not come back.
const DROPPED_AFTER: Duration = Duration::from_secs(3);

/// So many merges are in flight at a time.
const MOST_IN_FLIGHT: usize = 64;

#[derive(Clone, Debug)]
pub(crate) struct Unsaved {
    /// In the order of their serials.
    merges: Vec<Merge>,
    changes: u64,
    /// The serial of our last write.
    last: (u32, u64),
    syncing: VecDeque<Syncing>,
    /// The last commit and the count of changes when we last looked for merges that have been judged.
    looked_at: Option<(Mark, u64)>,
    /// Since when we have held a value that would lose.
    beaten_at: Option<LocalTime>,
    in_flight: BTreeMap<(u32, u64), Ticket>,
}

/// A write that is answered once so many changes are on the disk. It may yet fail, so it replaces no other until then.
#[derive(Clone, Copy, Debug)]
struct Syncing {
    ticket: Ticket,
    serial: (u32, u64),
    change: u64,
    deadline: LocalTime,
}

fn is_beaten(node: &Node, merge: &Merge) -> bool {
    merge.values.iter().any(|it| node.history.state().beaten(it).is_some())
}

fn is_inherited(merge: &Merge) -> bool {
    merge.serial.0 == 0
}

impl Unsaved {
    pub fn new(merges: Vec<Merge>) -> Self {
        Self {
            merges,
            changes: 0,
            last: (0, 0),
            syncing: VecDeque::new(),
            looked_at: None,
            beaten_at: None,
            in_flight: BTreeMap::new(),
        }
    }

    pub fn contents(&self) -> (u64, &[Merge]) {
        (self.changes, &self.merges)
    }

    /// A token ends with its survivor's life, so serials that start afresh under each are never used twice.
    pub fn write(
        &mut self,
        node: &Node,
        ticket: Ticket,
        token: u32,
        (values, after): (BTreeMap<String, f64>, Version),
    ) -> Result<Version, Error> {
        // The survivor runs on its uncommitted entries too, so it replaces those.
        let earlier = self.split().1.last().and_then(|it| it.values.first()).map(|it| it.2);
        let after =
            after.max(Version::of(node.history.tip().position)).max(earlier.unwrap_or_default());
        let values = values.into_iter().map(|(name, value)| (name, value, after));
        let merge = Merge { serial: (token, self.last.1 + 1), values: values.collect() };
        if size_of(&Request::from(Operation::Merge(merge.clone()))) > LARGEST_REQUEST {
            return Err(Error::TooLarge);
        }
        if self.merges.iter().map(|it| it.values.len()).sum::<usize>() >= MOST_VALUES {
            return Err(Error::Busy);
        }
        self.last = merge.serial;
        self.insert(merge);
        self.syncing.push_back(Syncing {
            ticket,
            serial: self.last,
            change: self.changes,
            deadline: node.now() + LONGEST_WAIT,
        });
        Ok(Version::of_survivor(after, self.last))
    }

    pub fn keep(&mut self, merge: Merge) {
        let serial = merge.serial;
        self.insert(merge);
        self.drop_replaced_by(serial);
    }

    fn insert(&mut self, merge: Merge) {
        if let Err(place) = self.merges.binary_search_by_key(&merge.serial, |it| it.serial) {
            self.merges.insert(place, merge);
            self.changes += 1;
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

    pub fn withdraw(&mut self, serial: (u32, u64)) {
        self.take(|it| it.serial == serial);
    }

    /// The reseed of this number went without us, and what it gave up must not come back.
    pub fn give_up_before(&mut self, reseed: u32) -> bool {
        self.take(|it| it.serial.0 <= reseed).iter().any(|it| !is_inherited(it))
    }

    pub fn set_inherited(&mut self, inherited: Vec<Merge>) {
        assert!(inherited.iter().all(is_inherited), "no token has the number zero");
        if inherited != self.split().0 {
            self.take(is_inherited);
            inherited.into_iter().for_each(|it| self.insert(it));
        }
    }

    /// What is only inherited, and what is to be merged.
    pub fn split(&self) -> (&[Merge], &[Merge]) {
        self.merges.split_at(self.merges.partition_point(is_inherited))
    }

    fn drop_beaten(&mut self, node: &mut Node) {
        let (state, mut beaten) = (node.history.state(), Vec::new());
        for merge in self.merges.iter_mut().filter(|it| !is_inherited(it)) {
            merge.values.retain(|it| state.beaten(it).map(|at| beaten.push((at, it.1))).is_none());
        }
        self.merges.retain(|it| !it.values.is_empty());
        self.changes += 1;
        node.report(Event::Beaten(beaten));
    }

    pub fn advance(&mut self, node: &mut Node, requests: &mut Requests) {
        let synced = node.saver.synced().map_or(0, |it| it.unsaved);
        while let Some(it) =
            self.syncing.pop_front_if(|it| it.change <= synced || node.timer.has_come(it.deadline))
        {
            if it.change <= synced {
                self.drop_replaced_by(it.serial);
                node.effects.push_back(Effect::Kept(it.ticket));
            } else {
                node.effects.push_back(Effect::Answer(it.ticket, Err(Error::NoMajority)));
            }
        }

        let now = (node.history.committed(), self.changes);
        if self.looked_at.replace(now) != Some(now) {
            self.take(|merge| !is_inherited(merge) && node.history.state().has_judged(merge));
            let is_any_beaten = self.split().1.iter().any(|it| is_beaten(node, it));
            self.beaten_at = is_any_beaten.then(|| self.beaten_at.unwrap_or(node.now()));
        }
        if self.beaten_at.take_if(|&mut at| node.timer.has_come(at + DROPPED_AFTER)).is_some() {
            self.drop_beaten(node);
        }
        self.submit(node, requests);
    }

    fn submit(&mut self, node: &Node, requests: &mut Requests) {
        let holds_back = self.beaten_at.is_some_and(|at| !node.timer.has_come(at + HELD_BACK));
        self.in_flight.retain(|_, ticket| requests.is_open(*ticket));
        for merge in self
            .merges
            .iter()
            .filter(|it| !is_inherited(it))
            .take(MOST_IN_FLIGHT)
            .filter(|_| node.is_serving())
        {
            let is_held = holds_back && is_beaten(node, merge);
            if !is_held && !self.in_flight.contains_key(&merge.serial) {
                let request = Operation::Merge(merge.clone()).into();
                let ticket = requests.begin(node, request, node.now() + LONGEST_WAIT);
                self.in_flight.extend(ticket.ok().map(|ticket| (merge.serial, ticket)));
            }
        }
    }
}
