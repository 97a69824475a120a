//! Clients' writes take turns when more come than the network carries.
//!
//! Whatever is pending at a blackout may have been saved, so every copy must fetch it before the line is
//! driven again. A write that waits here is on no disk, and costs nothing then. It already has its version,
//! so to the other copies it is like one that the network has delayed.

use std::collections::VecDeque;
use std::time::Duration;

use baton_model::LocalTime;

use super::context::Context;
use crate::registers::Batch;
use crate::{MAX_BATCH, Ticket};

/// The weight of small writes that may be pending at once: 250 of one point each.
const SMALL_WEIGHT: usize = 1_250;

/// A large write counts for at least this. Five copies then have no more pending than a pull can
/// [name](super::large::REMEMBERED), and any beyond those would come again with every snapshot.
const LEAST_LARGE_WEIGHT: usize = MAX_BATCH / 3;

/// If the network is quick, a write that has waited so long is behind slow disks. One sync serves any number
/// of writes, so it goes out of turn, with two thirds of its time left.
const LONGEST_WAIT_FOR_DISKS: Duration = Duration::from_millis(500);

/// Large and small writes have a lane each, so that no stop waits for a recipe.
#[derive(Clone, Debug, Default)]
pub(super) struct Turns {
    lanes: [Lane; 2],
}

#[derive(Clone, Debug, Default)]
struct Lane {
    waiting: VecDeque<Waiting>,
    waiting_weight: usize,
    pending_weight: usize,
}

#[derive(Clone, Debug)]
struct Waiting {
    batch: Batch,
    ticket: Ticket,
    since: LocalTime,
}

impl Turns {
    pub fn join(&mut self, now: LocalTime, batch: Batch, ticket: Ticket) {
        let lane = self.lane_of(&batch);
        lane.waiting_weight += batch.weight();
        lane.waiting.push_back(Waiting { batch, ticket, since: now });
    }

    /// The next write whose turn has come. Those that have failed meanwhile are dropped.
    pub fn next(&mut self, cx: &Context) -> Option<(Batch, Ticket)> {
        let is_behind_disks = |write: &Waiting| {
            cx.now.local - write.since >= LONGEST_WAIT_FOR_DISKS && cx.link.round_trip().is_short()
        };
        let mut lanes = self.lanes.iter_mut().zip([SMALL_WEIGHT, MAX_BATCH]);
        lanes.find_map(|(lane, most)| {
            while lane.pop_if(|write| !cx.tickets.is_open(write.ticket)).is_some() {}
            let pending = lane.pending_weight;
            lane.pop_if(|write| {
                pending == 0 || pending + share_of(&write.batch) <= most || is_behind_disks(write)
            })
        })
    }

    /// A client's write has become pending.
    pub fn note_begun(&mut self, batch: &Batch) {
        self.lane_of(batch).pending_weight += share_of(batch);
    }

    /// And has ceased to be.
    pub fn note_ended(&mut self, batch: &Batch) {
        self.lane_of(batch).pending_weight -= share_of(batch);
    }

    pub fn waiting_weight(&self) -> usize {
        self.lanes.iter().map(|lane| lane.waiting_weight).sum()
    }

    pub fn drop_waiting(&mut self) {
        self.lanes.iter_mut().for_each(|lane| while lane.pop_if(|_| true).is_some() {});
    }

    fn lane_of(&mut self, batch: &Batch) -> &mut Lane {
        &mut self.lanes[usize::from(batch.is_large())]
    }
}

fn share_of(batch: &Batch) -> usize {
    if batch.is_large() { batch.weight().max(LEAST_LARGE_WEIGHT) } else { batch.weight() }
}

impl Lane {
    fn pop_if(&mut self, test: impl FnOnce(&Waiting) -> bool) -> Option<(Batch, Ticket)> {
        let Waiting { batch, ticket, .. } = self.waiting.pop_front_if(|first| test(first))?;
        self.waiting_weight -= batch.weight();
        Some((batch, ticket))
    }
}
