//! Handing a paired line back to its [home](baton_model::Line::homes).
//!
//! A home that could do as well as the holder says so at each renewal. The holder counts how long that has
//! been so, since a home that keeps restarting would not remember its relapses.

use std::time::Duration;

use baton_model::{Copies, CopyId, Epoch, Gateways, LocalTime, Timing};

use super::Elector;
use crate::Message;
use crate::message::Case;

/// Home must have been fit for so long. It outlasts the lease of any gateway that has been lost, so the
/// handover waits for none.
const FIT_FOR: Duration = Duration::from_secs(5);
/// That doubles with each relapse, up to about five minutes...
const MOST_RELAPSES: u32 = 6;
/// ...until there has been none for so long.
const RELAPSE_MEMORY: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(super) struct Home {
    homes: Copies,
    /// The epoch that a person had us replace. We then keep the line, until a home has restarted.
    pub ordered_from: Option<Epoch>,
    fit: Option<Fit>,
    /// When we last offered the line to a home.
    offered_at: Option<LocalTime>,
    relapses: u32,
}

/// A home's unbroken run of fitness.
#[derive(Clone, Copy, Debug)]
struct Fit {
    copy: CopyId,
    since: LocalTime,
    last: LocalTime,
    /// The gateways that we then heard.
    reach: Gateways,
}

impl Home {
    pub fn new(homes: Copies) -> Self {
        Self { homes, ordered_from: None, fit: None, offered_at: None, relapses: 0 }
    }

    pub fn revise(&mut self, homes: Copies) {
        self.homes = homes;
    }

    pub fn hear_start(&mut self, copy: CopyId) {
        self.ordered_from.take_if(|_| self.homes.contains(copy));
    }

    /// Returns whether it is time to offer that home the line.
    fn hear_fit(&mut self, now: LocalTime, copy: CopyId, reach: Gateways, timing: &Timing) -> bool {
        self.fit.take_if(|it| now - it.last > timing.lease || !it.reach.without(reach).is_empty());
        if let Some(offered_at) = self.offered_at.take_if(|_| self.fit.is_none()) {
            let is_relapse = now - offered_at < RELAPSE_MEMORY;
            self.relapses = if is_relapse { (self.relapses + 1).min(MOST_RELAPSES) } else { 0 };
        }
        let fit = self.fit.get_or_insert(Fit { copy, since: now, last: now, reach });
        if fit.copy != copy {
            return false;
        }
        (fit.last, fit.reach) = (now, reach);
        let is_due = now - fit.since >= FIT_FOR * (1 << self.relapses);
        if is_due {
            (fit.since, self.offered_at) = (now, Some(now));
        }
        is_due
    }
}

impl Elector {
    /// A holder has renewed its lease.
    pub(super) fn speak_as_home(&mut self, now: LocalTime, holder: CopyId, case: &Case) {
        let homes = self.home.homes;
        if !homes.contains(self.me) || homes.contains(holder) {
            return;
        }
        let links = &self.out.links;
        let mut faulty = links.blocked(now).chain(links.narrow());
        let is_needed = |node| {
            let copies = case.present.iter().map(Into::into);
            copies
                .chain(case.reach.iter().map(Into::into))
                .any(|it: baton_model::NodeId| it == node)
        };
        let reaches_all =
            case.reach.without(self.detector.reach(now)).is_empty() && !faulty.any(is_needed);
        let serves = self.is_caught_up && self.role.voter().is_some() && self.is_in_touch(now);
        drop(faulty);
        if reaches_all && serves && !self.stands_aside() && !self.is_drained {
            self.out.send(holder, Message::AtHome);
        }
    }

    pub(super) fn hear_from_home(&mut self, now: LocalTime, from: CopyId) {
        let Some(epoch) = self.role.term().map(|term| term.epoch) else { return };
        let is_kept = self.home.ordered_from >= Some(self.elections.newest_rival);
        if self.home.homes.contains(from)
            && !is_kept
            && self.home.hear_fit(now, from, self.detector.reach(now), &self.out.timing)
        {
            self.give_away(now, epoch, Some(from));
        }
    }
}
