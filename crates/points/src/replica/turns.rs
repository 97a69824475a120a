//! Clients' writes take turns when more come than the network carries.
//!
//! Whatever is pending at a blackout may have been saved, so every copy must fetch it before the line is
//! driven again. A write that waits here is on no disk, and costs nothing then. It already has its version,
//! so to the other copies it is like one that the network has delayed.
//!
//! One sync serves any number of writes, so the next need not wait for it. A write that has *arrived* at a
//! majority makes room already, for as long as all that is pending could soon be fetched again.
//!
//! A blackout leaves the sum of what all the copies have pending, so one may borrow the room that the others
//! are not using. Any two majorities meet, so within a round trip it hears of every other that is writing.
//! Where the leases say that the link may be narrow, small writes begin with far less room, and must earn more.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_model::{Copies, CopyId, LocalTime};

use super::context::Context;
use super::large::REMEMBERED;
use crate::registers::Batch;
use crate::retry::RoundTrip;
use crate::{MAX_BATCH, Ticket, Version};

/// The weight of small writes that may be on their way at once: 250 of one point each.
const SMALL_WEIGHT: usize = 1_250;

/// The weight that may await slow disks, times the round trip in seconds. Copies fetch a fixed amount
/// in each round trip, so this takes them equally long on any network.
const FETCHED_SOON: f64 = 250.0;

/// A copy that alone is writing may borrow the room of so many others, for its small writes.
const LENDERS: usize = 3;

/// A write that takes so much longer to arrive than another of its burst has met a queue.
const QUEUED: Duration = Duration::from_millis(80);

/// On a link that may be narrow, small writes begin with room for one datagram.
const NARROW_WEIGHT: usize = 90;
/// Each that arrives as soon as any has makes room for so many more, and one that is this much later for none.
const NARROW_GROWTH: f64 = 3.0;
const NARROW_QUEUED: Duration = Duration::from_millis(20);
/// A queue keeps their order. One that is overtaken by a write begun so much later has only met jitter.
const OVERTAKEN: Duration = Duration::from_millis(5);

/// Large and small writes have a lane each, so that no stop waits for a recipe.
#[derive(Clone, Debug, Default)]
pub(super) struct Turns {
    lanes: [Lane; 2],
}

#[derive(Clone, Debug, Default)]
struct Lane {
    waiting: VecDeque<(Batch, Ticket)>,
    waiting_weight: usize,
    turns: BTreeMap<Version, Turn>,
    /// The sum of their shares, and of the shares of those that have arrived.
    used: usize,
    arrived: usize,
    /// How long they take to arrive.
    round_trip: RoundTrip,
    /// The room that it has beyond its own, from copies that are not writing.
    borrowed: usize,
    /// The least that any has taken to arrive since it was last empty.
    quickest: Option<Duration>,
    /// How far its room has grown since then, if the link may be narrow.
    earned: usize,
    /// When the latest of those that are said to have arrived began.
    latest: LocalTime,
}

#[derive(Clone, Debug)]
struct Turn {
    share: usize,
    began: LocalTime,
    /// Who has it. `None` once that is a majority.
    arrived_at: Option<Copies>,
}

/// Whether other writes may be waiting for this one, at a copy that finds so much weight pending. Only
/// then is it worth a message to say that it has arrived.
pub(super) fn may_hold_others_up(cx: &Context, batch: &Batch, pending: usize) -> bool {
    let room = cx.link.congestion().narrow().map_or(SMALL_WEIGHT, |_| NARROW_WEIGHT);
    batch.is_large() || pending > room / 4
}

impl Turns {
    pub fn join(&mut self, batch: Batch, ticket: Ticket) {
        let lane = self.lane_of(&batch);
        lane.waiting_weight += batch.weight();
        lane.waiting.push_back((batch, ticket));
    }

    /// The next write whose turn has come. Those that have failed meanwhile are dropped. `pending` is the
    /// weight of all that we hold, whoever wrote it.
    pub fn next(&mut self, cx: &Context, pending: usize) -> Option<(Batch, Ticket)> {
        let mut lanes = self.lanes.iter_mut().zip([SMALL_WEIGHT, MAX_BATCH]);
        lanes.find_map(|(lane, most)| {
            while lane.pop_if(|_, ticket| !cx.tickets.is_open(ticket)).is_some() {}
            let (next, _) = lane.waiting.front()?;
            let fetching = (pending + next.weight()) as f64 * lane.round_trip.mean().as_secs_f64();
            let scale = 1.0 + lane.borrowed as f64 / most as f64;
            let used = lane.used - if fetching <= FETCHED_SOON * scale { lane.arrived } else { 0 };
            let most = (most + lane.borrowed).min(lane.room_on_link(cx, next));
            lane.pop_if(|batch, _| used == 0 || used + share_of(cx, batch) <= most)
        })
    }

    /// A client's write has become pending.
    pub fn begin(&mut self, cx: &Context, batch: &Batch) {
        let (lane, share) = (self.lane_of(batch), share_of(cx, batch));
        lane.used += share;
        let turn = Turn { share, began: cx.now.local, arrived_at: Some(Copies::default()) };
        lane.turns.insert(batch.version, turn);
    }

    /// Another copy has a batch, and has yet to sync it. It or we hold so much weight of `others`' writes.
    pub fn note_arrived(&mut self, cx: &Context, at: CopyId, version: Version, others: usize) {
        let unused = SMALL_WEIGHT.saturating_sub(others) * LENDERS;
        // It is the transport that limits large writes.
        for (lane, unused) in self.lanes.iter_mut().zip([unused, 0]) {
            let Some(turn) = lane.turns.get_mut(&version) else { continue };
            if turn.reaches_majority(cx, at) {
                let (share, began) = (turn.share, turn.began);
                lane.note_arrived(share, began, cx.now.local - began);
            }
            lane.borrowed = lane.borrowed.min(unused);
        }
    }

    /// Another copy has synced a batch. It may not take the link for narrow as we do, and then has not
    /// said that the batch has arrived.
    pub fn note_synced(&mut self, cx: &Context, at: CopyId, version: Version) {
        let [small, _] = &mut self.lanes;
        if cx.link.congestion().narrow().is_some()
            && let Some(turn) = small.turns.get_mut(&version)
            && turn.reaches_majority(cx, at)
        {
            let (share, took) = (turn.share, cx.now.local - turn.began);
            let delay = small.delay_of(took);
            small.earn(share, delay);
        }
    }

    /// Ends a batch's turn, if it has one.
    pub fn end(&mut self, version: Version) {
        for lane in &mut self.lanes {
            let Some(Turn { share, arrived_at, .. }) = lane.turns.remove(&version) else {
                continue;
            };
            lane.used -= share;
            lane.arrived -= if arrived_at.is_none() { share } else { 0 };
            if lane.turns.is_empty() && lane.waiting.is_empty() {
                (lane.borrowed, lane.quickest, lane.earned) = (0, None, 0);
            }
        }
    }

    pub fn waiting_weight(&self) -> usize {
        self.lanes.iter().map(|lane| lane.waiting_weight).sum()
    }

    pub fn drop_waiting(&mut self) {
        self.lanes.iter_mut().for_each(|lane| while lane.pop_if(|_, _| true).is_some() {});
    }

    fn lane_of(&mut self, batch: &Batch) -> &mut Lane {
        &mut self.lanes[usize::from(batch.is_large())]
    }
}

/// All the copies together have no more large writes on their way than a pull can [name](REMEMBERED).
/// Any beyond those would come again with every snapshot.
fn share_of(cx: &Context, batch: &Batch) -> usize {
    let most_large = REMEMBERED / usize::from(cx.roster().copies);
    if batch.is_large() { batch.weight().max(MAX_BATCH / most_large) } else { batch.weight() }
}

impl Turn {
    /// Notes that a copy has it, and says whether that completes a majority.
    fn reaches_majority(&mut self, cx: &Context, at: CopyId) -> bool {
        self.arrived_at.iter_mut().for_each(|copies| copies.insert(at));
        self.arrived_at.take_if(|copies| cx.is_majority(copies.len(), true)).is_some()
    }
}

impl Lane {
    /// Nothing else paces small writes, and a lane's usual room is seconds of what a narrow link can spare.
    fn room_on_link(&self, cx: &Context, next: &Batch) -> usize {
        let congestion = cx.link.congestion();
        if next.is_large() || congestion.narrow().is_none() {
            usize::MAX
        } else if congestion.leases_queue().is_some() {
            0
        } else {
            NARROW_WEIGHT + self.earned
        }
    }

    /// Its room grows in each round trip, for as long as that shows no queue.
    fn note_arrived(&mut self, share: usize, began: LocalTime, took: Duration) {
        self.round_trip.sample(took);
        self.latest = self.latest.max(began);
        let (delay, is_overtaken) = (self.delay_of(took), self.latest - began > OVERTAKEN);
        self.earn(share, if is_overtaken { Duration::ZERO } else { delay });
        self.borrowed = match delay < QUEUED {
            true => self.borrowed + share,
            false => self.borrowed.saturating_sub(share),
        };
    }

    /// How much longer than the quickest a write has taken to arrive.
    fn delay_of(&mut self, took: Duration) -> Duration {
        took - *self.quickest.insert(self.quickest.map_or(took, |it| it.min(took)))
    }

    fn earn(&mut self, share: usize, queued_for: Duration) {
        self.arrived += share;
        let promptness = (1.0 - queued_for.div_duration_f64(NARROW_QUEUED)).max(0.0);
        self.earned += (share as f64 * promptness.powi(2) * NARROW_GROWTH) as usize;
    }

    fn pop_if(&mut self, test: impl FnOnce(&Batch, Ticket) -> bool) -> Option<(Batch, Ticket)> {
        let first = self.waiting.pop_front_if(|(batch, ticket)| test(batch, *ticket));
        first.inspect(|(batch, _)| self.waiting_weight -= batch.weight())
    }
}
