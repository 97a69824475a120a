//! A disk that names no plant may be another's. This runs once, at the first start after the upgrade.
//!
//! A majority holds whatever was saved, or something later. So each value that the disk calls saved is
//! held by some other copy too, unless the disk is foreign or theirs have lost data. Until that is
//! confirmed, the copy only asks and answers: it saves nothing, and tells nobody what its disk says.

use std::collections::{BTreeMap, BTreeSet};

use baton_model::{CopyId, NodeId};

use super::context::Context;
use super::state::State;
use crate::message::{Holdings, Part};
use crate::outbox::Outbox;
use crate::record::Reseeds;
use crate::registers::Register;
use crate::{Message, Recovered, Version, Waiting};

/// So many versions fit in a datagram.
const PAGE: u32 = 48;

/// What each other copy is asked for at once: some 15 kB.
const PAGES_PER_TICK: usize = 16;

#[derive(Clone, Debug)]
pub(super) struct Adoption {
    /// What the replica starts from, and its seed.
    pub start: (Recovered, u64),
    /// Our saved values that no other copy is known to hold.
    unconfirmed: BTreeMap<Register, Version>,
    /// Whether none is known to have heard of our last reseed, which would make them drop their values.
    is_reseed_unconfirmed: bool,
    has_missed_reseed: bool,
    /// For each copy, the pages that it has given.
    answered: BTreeSet<(CopyId, u32)>,
    have_lost_data: BTreeSet<CopyId>,
    outbox: Outbox,
}

/// What we hold of one page of the written points, saved or pending.
pub(super) fn holdings(cx: &Context, state: &State, page: u32) -> Part {
    let (registers, first) = (state.values.registers(), page.saturating_mul(PAGE));
    let shown = (first..registers.points()).map(|at| registers.get(Register(at)).0);
    let mut versions: Vec<_> = shown.take(PAGE as usize).collect();
    for batch in state.pending.batches().chain(state.withdrawals.batches()) {
        for place in batch.values.iter().filter_map(|(at, _)| at.0.checked_sub(first)) {
            if let Some(version) = versions.get_mut(place as usize) {
                *version = batch.version.max(*version);
            }
        }
    }
    let (digest, label) = (registers.digest(), &cx.log.label);
    let (reseeds, has_lost_data) = (label.reseeds, label.loss().is_some());
    Part::Holdings(Box::new(Holdings { page, versions, digest, reseeds, has_lost_data }))
}

impl Adoption {
    /// `state` is what `start` comes to.
    pub fn new(cx: &Context, state: &State, start: (Recovered, u64)) -> Self {
        let registers = state.values.registers();
        let saved = registers.changed_since(0).filter(|&(at, ..)| registers.point_of(at).is_some());
        Self {
            start,
            unconfirmed: saved.map(|(at, version, _)| (at, version)).collect(),
            is_reseed_unconfirmed: cx.log.label.reseeds.done > 0,
            has_missed_reseed: false,
            answered: BTreeSet::new(),
            have_lost_data: BTreeSet::new(),
            outbox: Outbox::new(cx.roster(), cx.boot),
        }
    }

    /// Whether the disk may be used. If enough others have lost data, ours may be the last that has a value.
    /// After a reseed that we missed, we are about to drop them all.
    pub fn is_over(&self, cx: &Context) -> bool {
        self.unconfirmed.is_empty() && !self.is_reseed_unconfirmed
            || cx.is_majority(self.have_lost_data.len(), true)
            || self.has_missed_reseed
    }

    /// One that has answered it all is still asked, since it may be given another disk.
    pub fn ask(&mut self, cx: &Context) {
        for peer in cx.others() {
            let mut pages: Vec<_> = self.unanswered(peer).take(PAGES_PER_TICK).collect();
            if pages.is_empty() {
                pages.extend(self.pages().first());
            }
            pages.into_iter().for_each(|page| self.send(peer, Part::AskHoldings(page)));
        }
    }

    pub fn take(&mut self, cx: &Context, state: &State, from: CopyId, theirs: &Holdings) {
        let (ours, first) = (cx.log.label.reseeds, theirs.page.saturating_mul(PAGE));
        for (at, &held) in (first..state.values.registers().points()).zip(&theirs.versions) {
            if self.unconfirmed.get(&Register(at)).is_some_and(|&saved| saved <= held) {
                self.unconfirmed.remove(&Register(at));
            }
        }
        if theirs.digest == state.values.registers().digest() {
            self.unconfirmed.clear();
        }
        if first <= state.values.registers().points() {
            self.answered.insert((from, theirs.page));
        }
        self.is_reseed_unconfirmed &= theirs.reseeds.heard < ours.done;
        self.has_missed_reseed |= ours.has_missed(theirs.reseeds);
        match theirs.has_lost_data {
            true => self.have_lost_data.insert(from),
            false => self.have_lost_data.remove(&from),
        };
    }

    pub fn send(&mut self, to: CopyId, part: Part) {
        self.outbox.greet(to, part);
    }

    pub fn poll(&mut self) -> Option<(NodeId, Message)> {
        self.outbox.poll(0, Reseeds::default())
    }

    pub fn waiting(&self, cx: &Context) -> Waiting {
        let silent: Vec<_> =
            cx.others().filter(|&it| self.unanswered(it).next().is_some()).collect();
        if silent.is_empty() { Waiting::Disputed } else { Waiting::Copies(silent) }
    }

    /// Those that are still in question. Any page tells of reseeds.
    fn pages(&self) -> BTreeSet<u32> {
        let of_values = self.unconfirmed.keys().map(|at| at.0 / PAGE);
        of_values.chain(self.is_reseed_unconfirmed.then_some(0)).collect()
    }

    fn unanswered(&self, peer: CopyId) -> impl Iterator<Item = u32> {
        self.pages().into_iter().filter(move |&page| !self.answered.contains(&(peer, page)))
    }
}
