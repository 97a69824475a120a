//! One [pending](super::pending) batch, and our attempt to have a majority sync it.

use std::mem;
use std::time::Duration;

use baton_model::{Copies, CopyId, LocalTime};

use super::TICK;
use super::context::Context;
use super::link::Subject;
use crate::log::SaveNumber;
use crate::message::{Part, Revocable};
use crate::record::Record;
use crate::registers::Batch;
use crate::retry::{Retry, RoundTrip};
use crate::{Event, Ticket, Version};

/// How long another copy's batch stays pending before we write it back, on top of the time for
/// which its own copy waits for answers.
const WRITE_BACK_AFTER: Duration = Duration::from_millis(300);

/// For how long a batch is left to a writer that we hear: until it must have been saved or withdrawn.
const LEFT_TO_WRITER: Duration = Duration::from_millis(2_500);

/// A batch that has been pending for this long has failed, or we have missed the news that it is saved.
const OVERDUE_AFTER: Duration = Duration::from_millis(1_500);

/// A write-back that has taken this long may never end, for want of sound disks.
const STALLED_AFTER: Duration = Duration::from_secs(1);

/// A writer that has been unheard for three heartbeats may be dead.
pub(super) const WRITER_SILENCE: Duration = TICK.saturating_mul(3);

#[derive(Clone, Debug)]
pub(super) struct Held {
    batch: Batch,
    arrival: u64,
    arrived_at: LocalTime,
    /// The save that puts it on our own disk.
    save: SaveNumber,
    /// The others that have synced it, as of this round. `None` until we propose it.
    synced: Option<Copies>,
    /// When we began to propose it, if we have.
    proposed_at: LocalTime,
    ticket: Option<Ticket>,
    first_try: Option<FirstTry>,
    retry: Retry,
    /// Until when it is left to its writer. `None` once anybody else may rely on our having it: another
    /// proposer, one of our own earlier lives, or control.
    revocable: Option<LocalTime>,
    /// Whether our log says that a write-back may count on it.
    is_bound: bool,
    overdue_at: LocalTime,
    /// When a new holder stops waiting for its writer, once it has begun to.
    awaited_until: Option<LocalTime>,
    is_acknowledged: bool,
    is_lent: bool,
    /// The copies that have [denied](super::denials) it, when asked after this time.
    denials: (Copies, LocalTime),
}

/// A client's write, until any copy has been asked twice.
#[derive(Clone, Copy, Debug)]
struct FirstTry {
    quorum: Copies,
    began: LocalTime,
    has_asked_the_rest: bool,
}

impl Held {
    /// A batch that has just been recorded in the log.
    pub fn new(cx: &Context, batch: Batch, arrival: u64) -> Self {
        // Before we have caught up, it may be one that an earlier life of ours acknowledged.
        let is_ours = batch.version == Version::written(batch.version.major, cx.me, cx.boot);
        let is_new_to_us = cx.is_caught_up() || is_ours;
        Self {
            batch,
            arrival,
            arrived_at: cx.now.local,
            save: cx.log.barrier(),
            synced: None,
            proposed_at: cx.now.local,
            ticket: None,
            first_try: None,
            retry: write_back_timer(cx),
            revocable: is_new_to_us.then(|| cx.now.local + LEFT_TO_WRITER),
            is_bound: false,
            overdue_at: cx.now.local + OVERDUE_AFTER,
            awaited_until: None,
            is_acknowledged: false,
            is_lent: false,
            denials: (Copies::default(), cx.now.local),
        }
    }

    /// Begins to save a client's write. `syncs` is how long acknowledgements have been taking.
    pub fn propose_write(
        &mut self,
        cx: &mut Context,
        ticket: Ticket,
        quorum: Copies,
        syncs: RoundTrip,
    ) {
        self.ticket = Some(ticket);
        // The client may give its next order at any copy.
        cx.send_times(&self.batch, cx.others());
        if self.batch.is_large() {
            self.synced = Some(Copies::default());
            self.retry = cx.begin_retry(cx.link.round_trip().timeout());
            // Every copy needs it in the end, and the transport serves the quorum first.
            let (first, rest): (Vec<_>, _) = cx.others().partition(|&peer| quorum.contains(peer));
            first.into_iter().chain(rest).for_each(|peer| self.send_large(cx, peer));
        } else {
            let began = cx.now.local;
            self.first_try = Some(FirstTry { quorum, began, has_asked_the_rest: false });
            self.retry = cx.begin_retry(syncs.hedge());
            self.propose(cx, |peer| quorum.contains(peer));
        }
    }

    pub fn propose_anew(
        &mut self,
        cx: &mut Context,
        syncs: RoundTrip,
        is_asked: impl Fn(CopyId) -> bool,
    ) {
        self.retry = cx.begin_retry(cx.link.round_trip().timeout().max(syncs.timeout()));
        self.propose(cx, is_asked);
    }

    fn propose(&mut self, cx: &mut Context, is_asked: impl Fn(CopyId) -> bool) {
        if self.synced.is_none() {
            self.proposed_at = cx.now.local;
        }
        let synced = *self.synced.get_or_insert_default();
        let (round, version) = (cx.peers.round(), self.batch.version);
        let asked = cx.others().filter(|&peer| is_asked(peer) && !synced.contains(peer));
        cx.send_times(&self.batch, asked.clone());
        for peer in asked {
            if !self.batch.is_large() {
                cx.link.send(peer, self.proposal(cx));
            } else if !cx.link.is_sending(peer, Subject::Batch(version)) {
                let write_back = self.is_write_back(cx);
                cx.link.send(peer, Part::Offer { round, version, write_back });
            }
        }
    }

    pub fn send_large(&self, cx: &mut Context, to: CopyId) {
        let subject = Subject::Batch(self.batch.version);
        cx.link.send_large(cx.now.local, to, subject, &self.proposal(cx));
    }

    fn proposal(&self, cx: &Context) -> Part {
        let (batch, write_back) = (self.batch.clone(), self.is_write_back(cx));
        Part::Propose { round: cx.peers.round(), batch, write_back }
    }

    fn is_write_back(&self, cx: &Context) -> bool {
        !self.ticket.is_some_and(|ticket| cx.tickets.is_open(ticket))
    }

    /// Takes an acknowledgement of a proposed batch. If it can answer only our first try, returns
    /// when that began.
    pub fn take_synced(&mut self, from: CopyId) -> Option<LocalTime> {
        self.synced.as_mut()?.insert(from);
        self.first_try.filter(|first| first.quorum.contains(from)).map(|first| first.began)
    }

    /// Says whether a majority has synced it, and if so tells the others.
    pub fn announce_if_saved(&self, cx: &mut Context, holder: Option<CopyId>) -> bool {
        let Self { synced, save, ticket, ref batch, .. } = *self;
        let synced = synced.unwrap_or_default();
        // A disk that has yet to hear of a reseed may have its values dropped.
        let we_count = cx.log.has_synced(save) && cx.log.has_synced_reseed();
        if !cx.is_majority(synced.len(), we_count) {
            return false;
        }
        for peer in cx.others() {
            let news = if synced.contains(peer) || batch.is_large() {
                Part::Saved(batch.version)
            } else {
                Part::Learn(batch.clone())
            };
            // Only the holder must know before somebody asks it.
            if Some(peer) == holder { cx.link.send(peer, news) } else { cx.link.post(peer, news) }
        }
        if ticket.is_none() {
            cx.effects.report(Event::WroteBack);
        }
        true
    }

    /// Asks again if it is time to, and returns the next such time.
    pub fn retry(&mut self, cx: &mut Context, syncs: RoundTrip) -> LocalTime {
        let congestion = cx.link.congestion();
        let in_flight_for = congestion.narrow().unwrap_or_default();
        let is_due = self.retry.fire(cx.now.local, congestion.grace().max(in_flight_for));
        if is_due && !self.is_left_to_writer(cx) {
            match &mut self.first_try {
                Some(FirstTry { quorum, has_asked_the_rest: asked @ false, .. }) => {
                    *asked = true;
                    let quorum = *quorum;
                    self.propose_anew(cx, syncs, |peer| !quorum.contains(peer));
                }
                first_try => {
                    *first_try = None;
                    self.propose(cx, |_| true);
                }
            }
        }
        self.retry.at() + in_flight_for
    }

    /// A write-back makes a batch irrevocable at whoever takes it, so its writer comes first.
    fn is_left_to_writer(&self, cx: &Context) -> bool {
        let Self { revocable: Some(until), ticket: None, .. } = *self else { return false };
        cx.now.local < until && self.hears_writer(cx)
    }

    fn hears_writer(&self, cx: &Context) -> bool {
        let heard = cx.peers.heard(self.batch.version.writer());
        heard.is_some_and(|heard| cx.now.local - heard < WRITER_SILENCE)
    }

    /// Whether it is another copy's, and none but that can count on our having it.
    fn may_be_dismissed(&self) -> bool {
        self.is_revocable() && self.ticket.is_none() && !self.is_bound
    }

    pub fn is_relied_on(&self) -> bool {
        self.is_acknowledged || !self.may_be_dismissed()
    }

    /// Whether a client may have been told that it is saved, on our word, and its writer is past saying so.
    pub fn is_left_in_doubt(&self, cx: &Context) -> bool {
        self.batch.version.is_a_clients(cx.roster())
            && self.is_relied_on()
            && self.in_doubt_since(cx).is_some_and(|since| cx.now.local - since >= LEFT_TO_WRITER)
    }

    /// Whether we have long been writing back a client's write, and its writer is not there to say if it was saved.
    pub fn is_stalled(&self, cx: &Context) -> bool {
        let version = self.batch.version;
        version.is_a_clients(cx.roster())
            && self.ticket.is_none()
            && self.synced.is_some()
            && cx.now.local - self.proposed_at >= STALLED_AFTER
            && !(self.hears_writer(cx) && cx.peers.has_present_writer(version))
    }

    pub fn is_orphan(&self, cx: &Context) -> bool {
        self.may_be_dismissed()
            && cx.now.local >= self.overdue_at
            && self.synced.is_none()
            && !self.hears_writer(cx)
    }

    /// Its writer may count this in a round that began after the denials.
    pub fn note_acknowledged(&mut self, now: LocalTime) {
        self.is_acknowledged = true;
        self.void_denials(now);
    }

    pub fn void_denials(&mut self, now: LocalTime) {
        self.denials = (Copies::default(), now);
    }

    pub fn take_denial(&mut self, from: CopyId, asked: LocalTime) -> usize {
        if asked > self.denials.1 {
            self.denials.0.insert(from);
        }
        if self.may_be_dismissed() { self.denials.0.len() } else { 0 }
    }

    pub fn put_off_write_back(&mut self, cx: &Context) {
        if self.ticket.is_none() && self.is_revocable() {
            self.revocable = Some(cx.now.local + LEFT_TO_WRITER);
            (self.retry, self.synced) = (write_back_timer(cx), None);
        }
    }

    /// Whether a new holder is to wait before control uses it. When a cut heals, the holder can be elected
    /// before the writer has said a word, so that gets as long as it would before a write-back.
    pub fn awaits_writer(&mut self, cx: &Context) -> bool {
        let now = cx.now.local;
        self.ticket.is_none()
            && self.as_revocable(now).is_some_and(|revocable| revocable.is_overdue)
            && now < *self.awaited_until.get_or_insert(write_back_timer(cx).at())
    }

    pub fn as_revocable(&self, now: LocalTime) -> Option<Revocable> {
        let (version, is_overdue) = (self.batch.version, now >= self.overdue_at);
        self.is_revocable().then_some(Revocable { version, is_overdue })
    }

    /// The copy that we have it from has held it for long.
    pub fn make_overdue(&mut self) {
        self.overdue_at = LocalTime::default();
    }

    /// Discards the acknowledgements, and says whether there were any.
    pub fn restart(&mut self) -> bool {
        let Some(synced) = &mut self.synced else { return false };
        self.first_try = None;
        // Rounds can end in quick succession, and one retry serves them all.
        self.retry.hasten();
        !mem::take(synced).is_empty()
    }

    pub fn batch(&self) -> &Batch {
        &self.batch
    }

    pub fn save(&self) -> SaveNumber {
        self.save
    }

    pub fn arrival(&self) -> u64 {
        self.arrival
    }

    /// Since when it may have been called saved with our help, and without our knowing. Its writer knows.
    pub fn in_doubt_since(&self, cx: &Context) -> Option<LocalTime> {
        let unanswered = cx.peers.last_known_unanswered(self.batch.version);
        self.ticket.is_none().then(|| unanswered.unwrap_or_default().max(self.arrived_at))
    }

    /// Its client's, if we are its writer.
    pub fn ticket(&self) -> Option<Ticket> {
        self.ticket
    }

    /// How many others have synced it, if we have proposed it.
    pub fn acknowledgements(&self) -> Option<usize> {
        self.synced.map(|synced| synced.len())
    }

    pub fn is_revocable(&self) -> bool {
        self.revocable.is_some()
    }

    /// A write-back is about to count our disk, so our next life must not let go of it either.
    pub fn bind(&mut self, cx: &mut Context) {
        if !self.is_bound && self.batch.version.is_a_clients(cx.roster()) {
            cx.log.record(Record::Bound(self.batch.version));
            (self.is_bound, self.save) = (true, cx.log.barrier());
        }
    }

    pub fn is_bound(&self) -> bool {
        self.is_bound
    }

    /// Lets control use it, so that its writer can no longer withdraw it. Says whether that is new.
    pub fn lend_to_control(&mut self) -> bool {
        self.make_irrevocable();
        !mem::replace(&mut self.is_lent, true)
    }

    pub fn make_irrevocable(&mut self) {
        self.revocable = None;
    }
}

fn write_back_timer(cx: &Context) -> Retry {
    Retry::after(cx.now.local, WRITE_BACK_AFTER + cx.link.round_trip().timeout())
}
