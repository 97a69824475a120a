//! A survivor never appends. It keeps its writes on its own disk, and each is merged when there is a leader again.

use std::collections::{BTreeMap, BTreeSet};

use baton_model::LocalTime;

use super::{LARGEST_REQUEST, LONGEST_WAIT, Requests};
use crate::entry::size_of;
use crate::node::Node;
use crate::{Effect, Error, Merge, Operation, Request, Ticket, Version};

/// A survivor refuses a write once it holds so many values. Those that it has since replaced do not count.
const MOST_VALUES: usize = 100_000;

/// So many merges are in flight at a time.
const MOST_IN_FLIGHT: usize = 64;

#[derive(Clone, Debug)]
pub(crate) struct Unsaved {
    /// In the order of their serials.
    merges: Vec<Merge>,
    changes: u64,
    /// The serial of our last write.
    last: (u32, u64),
    /// Writes that are answered once so many changes are on the disk, or at that time.
    syncing: Vec<(Ticket, u64, LocalTime)>,
    in_flight: BTreeMap<(u32, u64), Ticket>,
}

impl Unsaved {
    pub fn new(merges: Vec<Merge>) -> Self {
        Self { merges, changes: 0, last: (0, 0), syncing: Vec::new(), in_flight: BTreeMap::new() }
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
        values: BTreeMap<String, (f64, Version)>,
    ) -> Result<(), Error> {
        // The survivor runs on its uncommitted writes too, so it replaces those.
        let mut pending = BTreeMap::new();
        for chained in node.history.uncommitted() {
            if let Some(values) = chained.entry.request().and_then(|it| it.operation.written()) {
                pending.extend(values.iter().map(|it| (it.0, Version::of(chained.mark.position))));
            }
        }
        let state = node.history.state();
        let replaced = |name: &str| {
            let version = |it| pending.get(&it).copied().unwrap_or(state[it].version);
            state.register(name).map_or(Version::INITIAL, version)
        };
        let values = values.into_iter().map(|(name, (value, least))| {
            let version = replaced(&name).max(least);
            (name, value, version)
        });
        let merge = Merge { serial: (token, self.last.1 + 1), values: values.collect() };
        if size_of(&Request::from(Operation::Merge(merge.clone()))) > LARGEST_REQUEST {
            return Err(Error::TooLarge);
        }
        if self.merges.iter().map(|it| it.values.len()).sum::<usize>() >= MOST_VALUES {
            return Err(Error::Busy);
        }
        self.last = merge.serial;
        self.keep(merge);
        self.syncing.push((ticket, self.changes, node.now() + LONGEST_WAIT));
        Ok(())
    }

    pub fn keep(&mut self, merge: Merge) {
        let Err(place) = self.merges.binary_search_by_key(&merge.serial, |it| it.serial) else {
            return;
        };
        let (serial, names) =
            (merge.serial, merge.values.iter().map(|it| it.0.clone()).collect::<BTreeSet<_>>());
        self.merges.insert(place, merge);
        self.merges
            .retain(|it| it.serial >= serial || it.values.iter().any(|it| !names.contains(&it.0)));
        self.changes += 1;
    }

    pub fn advance(&mut self, node: &mut Node, requests: &mut Requests) {
        let synced = node.saver.synced().map_or(0, |it| it.unsaved);
        for (ticket, change, _) in
            self.syncing.extract_if(.., |it| it.1 <= synced || node.timer.has_come(it.2))
        {
            let is_kept = change <= synced;
            node.effects.push_back(if is_kept {
                Effect::Kept(ticket)
            } else {
                Effect::Answer(ticket, Err(Error::NoMajority))
            });
        }

        let before = self.merges.len();
        self.merges.retain(|merge| !node.history.state().has_judged(merge));
        self.changes += u64::from(self.merges.len() < before);
        self.in_flight.retain(|_, ticket| requests.is_open(*ticket));
        for merge in self.merges.iter().take(MOST_IN_FLIGHT).filter(|_| node.is_serving()) {
            if !self.in_flight.contains_key(&merge.serial) {
                let request = Operation::Merge(merge.clone()).into();
                let ticket = requests.begin(node, request, node.now() + LONGEST_WAIT);
                self.in_flight.extend(ticket.ok().map(|ticket| (merge.serial, ticket)));
            }
        }
    }
}
