//! Pulls what a peer has and we lack. One mechanism serves anti-entropy, catching up, a new
//! holder's refresh and a survivor's return.

use std::time::Duration;

use baton_model::{CopyId, Epoch, LocalTime, Roster};
use baton_wire::MAX_CARRIED;

use super::TICK;
use super::context::Context;
use super::link::Subject;
use super::state::State;
use crate::message::{Bulky, Cursor, Heartbeat, Part, Pull, Scope, Source};
use crate::outbox::{ROUTINE_BYTES, size_of_encoded};
use crate::retry::Retry;
use crate::{Event, Standing};

/// How long a snapshot may take before we ask again.
const PULL_RETRY: Duration = Duration::from_millis(200);

/// A new holder goes on with the old settings until its refresh is done, so that is asked again soon.
const REFRESH_RETRY: Duration = Duration::from_millis(15);

/// How long we lag a peer before we pull. A heartbeat that is ahead of us usually shows a write
/// in flight, which needs no help.
const LAG_BEFORE_PULL: Duration = Duration::from_millis(250);

/// How much longer, while something large is arriving. A pull would fetch it a second time.
const LAG_WHILE_RECEIVING: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub(super) struct Pulls {
    /// By [`CopyId`].
    peers: Vec<Progress>,
    begun: u64,
    refresh: Option<(Epoch, Survey)>,
    has_merged: bool,
}

/// A wish for snapshots that were asked for after some moment.
#[derive(Clone, Copy, Debug)]
pub(super) struct Survey {
    pulls_before: u64,
}

/// What has passed between us and the present life of another copy.
#[derive(Clone, Debug, Default)]
struct Progress {
    /// We hold all that it knew to be saved up to here.
    cursor: Cursor,
    /// And the open entries of its ledger up to this count of changes.
    open_cursor: u64,
    /// What we are pulling from it.
    transfer: Option<Transfer>,
    /// When we began to wait for its first answer.
    met: LocalTime,
    /// When it last answered a pull, or when we began to wait for that.
    answered: LocalTime,
    /// When it last asked us to confirm [its disk](super::adoption). Until that ends it answers no pull.
    adopting: Option<LocalTime>,
    /// Its last snapshot that we merged, pending batches included.
    merged: Option<Source>,
    /// The number of its newest pull from us.
    pulled: u64,
}

impl Progress {
    fn new(now: LocalTime) -> Self {
        Self { met: now, answered: now, ..Self::default() }
    }
}

/// A snapshot on its way to us.
#[derive(Clone, Debug)]
struct Transfer {
    pull: Pull,
    asked: LocalTime,
    /// How many large batches we had let go when we asked.
    dropped_large: u64,
    retry: Retry,
}

impl Pulls {
    pub fn new(roster: Roster, now: LocalTime) -> Self {
        let peers = vec![Progress::new(now); roster.copies.into()];
        Self { peers, begun: 0, refresh: None, has_merged: false }
    }

    /// A peer has restarted.
    pub fn forget(&mut self, now: LocalTime, peer: CopyId) {
        self.peers[peer.index()] = Progress::new(now);
    }

    pub fn is_idle(&self) -> bool {
        self.peers.iter().all(|peer| peer.transfer.is_none())
    }

    pub fn is_pulling_from(&self, peer: CopyId) -> bool {
        self.peers[peer.index()].transfer.is_some()
    }

    /// Whether a snapshot answers our latest pull from a peer.
    pub fn awaits(&self, peer: CopyId, source: &Source) -> bool {
        self.peers[peer.index()].transfer.as_ref().is_some_and(|it| it.pull.number == source.pull)
    }

    /// We hold all that this peer knew to be saved up to here.
    pub fn cursor_of(&self, peer: CopyId) -> Cursor {
        self.peers[peer.index()].cursor
    }

    /// Whether some snapshot is arriving, and has not stalled.
    pub fn is_flowing(&self, now: LocalTime) -> bool {
        self.peers.iter().any(|peer| peer.transfer.is_some() && now - peer.answered < TICK * 2)
    }

    /// Whether a snapshot has just been asked for, or is arriving. A copy that lags one peer usually lags
    /// them all by the same writes, and would get those from each.
    fn awaits_a_snapshot(&self, now: LocalTime) -> bool {
        let mut transfers = self.peers.iter().filter_map(|peer| peer.transfer.as_ref());
        self.is_flowing(now) || transfers.any(|transfer| now - transfer.asked < PULL_RETRY * 2)
    }

    /// For how long a peer has answered no pull.
    pub fn silence(&self, now: LocalTime, peer: CopyId) -> Duration {
        now - self.peers[peer.index()].answered
    }

    /// For how long we have known a peer's present life.
    pub fn known_for(&self, now: LocalTime, peer: CopyId) -> Duration {
        now - self.peers[peer.index()].met
    }

    pub fn note_adopting(&mut self, now: LocalTime, peer: CopyId) {
        self.peers[peer.index()].adopting = Some(now);
    }

    /// Whether a peer has shown within `span` that it runs, and withholds its points.
    pub fn is_adopting(&self, now: LocalTime, peer: CopyId, span: Duration) -> bool {
        self.peers[peer.index()].adopting.is_some_and(|at| now - at < span)
    }

    /// Whether this life has merged any snapshot.
    pub fn has_merged(&self) -> bool {
        self.has_merged
    }

    pub fn survey_from_now(&self) -> Survey {
        Survey { pulls_before: self.begun }
    }

    /// A peer's part of a survey, if we have merged it.
    pub fn merged_from(&self, peer: CopyId, survey: Survey) -> Option<&Source> {
        let source = self.peers[peer.index()].merged.as_ref()?;
        (source.pull > survey.pulls_before).then_some(source)
    }

    pub fn has_caught_up_answer(&self, peer: CopyId, survey: Survey) -> bool {
        self.merged_from(peer, survey).is_some_and(|source| source.standing > Standing::CatchingUp)
    }

    /// Whether we hold every write that was saved before the survey began.
    pub fn has_surveyed_majority(&self, cx: &Context, survey: Survey) -> bool {
        let answers = cx.others().filter(|&peer| self.has_caught_up_answer(peer, survey));
        cx.is_majority(answers.count(), cx.is_caught_up())
    }

    /// Says whether a refresh has begun. A token may begin just after a majority has elected us, and
    /// then the later epoch's answer serves both.
    pub fn begin_refresh(&mut self, cx: &mut Context, state: &State, epoch: Epoch) -> bool {
        if self.refresh.is_some_and(|(later, _)| later > epoch) {
            return false;
        }
        self.refresh = Some((epoch, self.survey_from_now()));
        if !epoch.is_token() {
            self.pull_from_all(cx, state);
        }
        true
    }

    pub fn refresh_survey(&self) -> Option<Survey> {
        self.refresh.map(|(_, survey)| survey)
    }

    /// The epoch whose refresh has just ended: a token's at once, and any other once it `is_ready`.
    pub fn poll_refreshed(&mut self, is_ready: impl FnOnce(&Self) -> bool) -> Option<Epoch> {
        let (epoch, _) = self.refresh?;
        (epoch.is_token() || is_ready(self)).then(|| {
            self.refresh = None;
            epoch
        })
    }

    /// Anti-entropy. While digests agree it costs nothing more than the heartbeat.
    pub fn converge(&mut self, cx: &mut Context, state: &State, from: CopyId, theirs: &Heartbeat) {
        let lag = LAG_BEFORE_PULL + cx.link.congestion().grace();
        let lag = if cx.link.expects_more(cx.now.local) { lag + LAG_WHILE_RECEIVING } else { lag };
        let is_busy = self.awaits_a_snapshot(cx.now.local);
        let peer = &mut self.peers[from.index()];
        if theirs.digest == state.digest() {
            peer.cursor = peer.cursor.max(theirs.cursor);
        }
        if theirs.cursor <= peer.cursor {
            if theirs.standing > Standing::CatchingUp {
                self.replace_needless_snapshot(cx, state, from);
            }
            cx.peers.note_level(cx.now.local, from);
            if let Some(date) = cx.peers.date_of(cx.now.local, theirs) {
                cx.peers.note_shown(from, date, theirs.doubt);
            }
        } else if cx.peers.has_lagged(cx.now.local, from, lag)
            && cx.standing == Standing::Serving
            && peer.transfer.is_none()
            && !is_busy
        {
            self.pull(cx, state, from, Scope::Saved);
        }
    }

    /// We have come level with a peer by another's snapshot, while the whole of its own is still on its way.
    /// One that begins from here is a single datagram, unless that peer is starting too and has set batches aside.
    fn replace_needless_snapshot(&mut self, cx: &mut Context, state: &State, from: CopyId) {
        let Progress { transfer, cursor, .. } = &self.peers[from.index()];
        if let Some(Transfer { pull, .. }) = transfer
            && pull.since == Cursor::default()
            && pull.since < *cursor
            && cx.link.is_receiving(cx.now.local, from)
        {
            self.pull(cx, state, from, pull.scope.min(Scope::Pending));
        }
    }

    /// A large snapshot is left to arrive. If it were begun afresh each time, it never might.
    pub fn pull_from_all(&mut self, cx: &mut Context, state: &State) {
        for peer in cx.others() {
            if !self.is_pulling_from(peer) || !cx.link.is_receiving(cx.now.local, peer) {
                self.pull(cx, state, peer, Scope::Pending);
            }
        }
    }

    /// Asks for a new snapshot, in place of any that is on its way.
    pub fn pull(&mut self, cx: &mut Context, state: &State, peer: CopyId, scope: Scope) {
        if !cx.link.has_met(peer) {
            return;
        }
        self.begun += 1;
        cx.link.outlines.cancel(peer, |subject| matches!(subject, Subject::Snapshot(_)));
        let Progress { cursor, open_cursor, ref merged, .. } = self.peers[peer.index()];
        let all = Scope::All { open_since: open_cursor };
        let pull = Pull {
            number: self.begun,
            scope: if cx.standing == Standing::Serving || scope == Scope::Saved {
                scope
            } else {
                all
            },
            since: cursor,
            digest: state.digest(),
            has: state.pending.large_batches(),
            has_set_aside: state.withdrawals.large_batches(),
            has_first_hand: merged.is_some(),
        };
        let retry = cx.begin_retry(if self.refresh.is_some() { REFRESH_RETRY } else { PULL_RETRY });
        cx.link.send(peer, Part::Pull(pull.clone()));
        let (asked, dropped_large) = (cx.now.local, state.pending.dropped_large());
        self.peers[peer.index()].transfer = Some(Transfer { pull, asked, dropped_large, retry });
    }

    pub fn retry(&mut self, cx: &mut Context) {
        // A refresh must not outwait a queue that has just emptied, which the leases are the first to see.
        let congestion = cx.link.congestion();
        let grace = match self.refresh {
            Some(_) => congestion.leases_queue().unwrap_or_default(),
            None => congestion.grace(),
        };
        for peer in cx.others() {
            let Some(transfer) = &mut self.peers[peer.index()].transfer else { continue };
            let is_answered = cx.link.outlines.has(peer, Subject::Snapshot(transfer.pull.number));
            if transfer.retry.fire(cx.now.local, grace) && !is_answered {
                cx.link.send(peer, Part::Pull(transfer.pull.clone()));
            }
            cx.link.wake_at(transfer.retry.at());
        }
    }

    /// Answers a peer's pull, unless it has made a later one or the answer is on its way.
    pub fn answer(&mut self, cx: &mut Context, state: &State, from: CopyId, pull: &Pull) {
        let subject = Subject::Snapshot(pull.number);
        let newest = &mut self.peers[from.index()].pulled;
        let is_repeat = pull.number == *newest;
        *newest = pull.number.max(*newest);
        if pull.number < *newest || cx.link.has_in_hand(from, subject) {
            return;
        }
        let snapshot = state.snapshot(cx, pull);
        // A saved batch that is still on its way to that peer would otherwise go twice.
        cx.link.cancel(from, |older| match older {
            Subject::Snapshot(_) => true,
            Subject::Preview(_) | Subject::Slices(_) => false,
            Subject::Batch(version) => snapshot.shown.iter().any(|it| it.version == *version),
        });
        let bulky = Bulky::Snapshot(Box::new(snapshot));
        match size_of_encoded(&bulky) {
            ..=ROUTINE_BYTES => cx.link.send(from, bulky.into()),
            size if size <= MAX_CARRIED => cx.link.send_bulky(cx.now.local, from, bulky),
            _ if is_repeat => {}
            size => cx.effects.report(Event::SnapshotTooLarge(size)),
        }
    }

    /// A piece of something large counts as an answer, also from those whose outlines it may help to fill.
    pub fn note_packet(&mut self, cx: &Context, from: CopyId) {
        let now = cx.now.local;
        if cx.link.is_receiving(now, from) {
            let answers = |&peer: &CopyId| peer == from || cx.link.outlines.is_filling(now, peer);
            cx.others().filter(answers).for_each(|peer| self.peers[peer.index()].answered = now);
        }
    }

    /// If a snapshot is the one that we await and may be merged, ends its pull and returns its scope.
    /// The caller must then merge it at once.
    pub fn accept(
        &mut self,
        cx: &mut Context,
        state: &State,
        from: CopyId,
        source: &Source,
    ) -> Option<Scope> {
        let is_answered = |transfer: &mut Transfer| transfer.pull.number == source.pull;
        let Transfer { pull, asked, dropped_large, .. } =
            self.peers[from.index()].transfer.take_if(is_answered)?;
        let has_all = pull.has.iter().all(|&version| state.pending.has_large(version));
        let is_kept = |&it| state.withdrawals.batch(it).is_some() || state.pending.has_large(it);
        let may_lack_pending = !has_all && state.pending.dropped_large() > dropped_large;
        if may_lack_pending || !pull.has_set_aside.iter().all(is_kept) {
            // The snapshot may leave out a batch that we have let go. Any other that we named is shown.
            self.pull(cx, state, from, pull.scope.min(Scope::Pending));
            return None;
        }
        cx.peers.note_shown(from, asked, source.doubt);
        Some(pull.scope)
    }

    /// We now hold all that an [accepted](Self::accept) snapshot had.
    pub fn note_merged(&mut self, cx: &mut Context, from: CopyId, scope: Scope, source: Source) {
        cx.peers.note_level(cx.now.local, from);
        let peer = &mut self.peers[from.index()];
        (peer.cursor, peer.answered) = (peer.cursor.max(source.cursor), cx.now.local);
        if let Scope::All { .. } = scope {
            peer.open_cursor = source.cursor.actions;
        }
        if scope >= Scope::Pending {
            peer.merged = Some(source);
        }
        self.has_merged = true;
    }
}
