//! Finds out when the writes that a [held-up](super::dated) one outranks have ended, at every copy.
//!
//! A quorum read misses a write that is still being saved. So it is put off until a majority have raised
//! their counters, and said who has lately queried them. A write that none of them has heard of will get a
//! higher version. Any other is at one of the copies that they name, which says when its own have ended.
//! A write only ever waits for lower versions, so no two wait for each other.

use std::collections::VecDeque;

use baton_model::{CopyId, LocalTime, Roster};

use super::context::Context;
use super::held::WRITER_SILENCE;
use super::queries::{self, Queries};
use super::values::Values;
use crate::message::{Ended, Enquiry, Part};
use crate::registers::{Batch, Footprint};
use crate::retry::Retry;
use crate::{Ticket, Version};

#[derive(Clone, Debug)]
pub(super) struct Rivals {
    /// By [`CopyId`].
    peers: Vec<Peer>,
    /// Our clients' writes that have gone on from their reservations, and may not have been answered.
    under_way: VecDeque<(Ticket, Version, Footprint)>,
    /// The enquiry that some write is waiting on.
    enquiry: Option<(Enquiry, Retry)>,
}

#[derive(Clone, Copy, Debug)]
struct Peer {
    /// When it last queried us. It may have queried an earlier life of ours at any time.
    queried_us: LocalTime,
    /// The same, for any copy that has answered an enquiry, at the latest.
    queried_others: LocalTime,
    /// The most that it has answered.
    ended_below: Version,
}

/// What is known of the writes that one of ours outranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outranked {
    /// Each has failed, or a quorum read would show it.
    Ended,
    Awaited,
    /// A copy that may be saving one has fallen silent.
    Unknown,
}

/// Answering.
impl Rivals {
    pub fn new(roster: Roster, now: LocalTime) -> Self {
        let peer = Peer { queried_us: now, queried_others: now, ended_below: Version::INITIAL };
        Self { peers: vec![peer; roster.copies.into()], under_way: VecDeque::new(), enquiry: None }
    }

    pub fn note_query(&mut self, now: LocalTime, from: CopyId) {
        self.peers[from.index()].queried_us = now;
    }

    pub fn note_reserved(&mut self, cx: &Context, writes: &[(Batch, Ticket)]) {
        while self.under_way.pop_front_if(|(ticket, ..)| !cx.tickets.is_open(*ticket)).is_some() {}
        let brief = |(batch, ticket): &(Batch, _)| (*ticket, batch.version, batch.footprint());
        self.under_way.extend(writes.iter().map(brief));
    }

    pub fn answer(
        &self,
        cx: &mut Context,
        values: &mut Values,
        queries: &Queries,
        from: CopyId,
        Enquiry { version, points }: Enquiry,
    ) {
        let waiting = queries.waiting().map(|(ticket, it)| (ticket, it.version, it.footprint()));
        let writes = self.under_way.iter().copied().chain(waiting);
        let rivals =
            writes.filter(|(ticket, _, ours)| cx.tickets.is_open(*ticket) && ours.meets(&points));
        let below = rivals.map(|(_, version, _)| version).fold(version, Version::min);
        let queried_ago = self.peers.iter().map(|peer| cx.now.local - peer.queried_us).collect();
        let answer = Part::Ended(Ended { below, queried_ago });
        queries::reserve_and_answer(cx, values, from, version.major, answer);
    }
}

/// Asking.
impl Rivals {
    /// Keeps this enquiry going, in place of any other.
    pub fn enquire(&mut self, cx: &mut Context, enquiry: Option<Enquiry>) {
        if enquiry.map(|new| new.version) != self.enquiry.map(|(old, _)| old.version) {
            enquiry.into_iter().for_each(|it| cx.broadcast(&Part::Enquiry(it.into())));
            self.enquiry = enquiry.map(|it| (it, cx.begin_retry(cx.link.round_trip().hedge())));
        }
    }

    pub fn retry(&mut self, cx: &mut Context) {
        if let Some((enquiry, retry)) = &mut self.enquiry {
            if retry.fire(cx.now.local, cx.link.congestion().grace()) {
                cx.broadcast(&Part::Enquiry((*enquiry).into()));
            }
            cx.link.wake_at(retry.at());
        }
    }

    /// An answer stays true, however late it comes. One to what we have yet to ask does not count.
    pub fn take_answer(&mut self, now: LocalTime, from: CopyId, answer: &Ended) {
        if self.enquiry.is_some_and(|(enquiry, _)| answer.below <= enquiry.version) {
            for (peer, &ago) in self.peers.iter_mut().zip(&answer.queried_ago) {
                peer.queried_others = peer.queried_others.max(now - ago);
            }
            let most = &mut self.peers[from.index()].ended_below;
            *most = answer.below.max(*most);
        }
    }

    /// Of the writes below this version, only those that began after `since` matter.
    pub fn outranked_by(&self, cx: &Context, version: Version, since: LocalTime) -> Outranked {
        let peer = |copy: &CopyId| self.peers[copy.index()];
        let has_ended = |copy: &CopyId| peer(copy).ended_below >= version;
        let has_queried =
            |copy: &CopyId| peer(copy).queried_us.max(peer(copy).queried_others) > since;
        let is_silent =
            |copy| cx.peers.heard(copy).is_none_or(|heard| cx.now.local - heard >= WRITER_SILENCE);
        let mut awaited = cx.others().filter(|copy| has_queried(copy) && !has_ended(copy));
        let has_majority = cx.is_majority(cx.others().filter(has_ended).count(), true);
        if !has_majority {
            Outranked::Awaited
        } else if awaited.clone().any(is_silent) {
            Outranked::Unknown
        } else {
            awaited.next().map_or(Outranked::Ended, |_| Outranked::Awaited)
        }
    }
}
