//! Pulls what a peer has and we lack. One mechanism serves anti-entropy, catching up, a new
//! holder's refresh and a survivor's return.

use std::time::Duration;

use baton_model::{CopyId, Epoch};

use super::{Peer, Replica};
use crate::message::{Part, Pull, Scope, Snapshot, Source};
use crate::retry::Retry;
use crate::{Notice, Standing};

/// How long a snapshot may take before we ask again.
const PATIENCE: Duration = Duration::from_millis(200);

/// A new holder goes on with the old settings until its refresh is done, so that is asked again soon.
const REFRESH_RETRY: Duration = Duration::from_millis(15);

#[derive(Clone, Debug, Default)]
pub(super) struct Pulls {
    begun: u64,
    refresh: Option<(Epoch, Survey)>,
}

/// A wish for snapshots that were asked for after some moment.
#[derive(Clone, Copy, Debug)]
pub(super) struct Survey {
    pulls_before: u64,
}

/// A snapshot on its way to us.
#[derive(Clone, Debug)]
pub(super) struct Transfer {
    pull: Pull,
    retry: Retry,
}

impl Replica {
    pub(super) fn survey_from_now(&self) -> Survey {
        Survey { pulls_before: self.pulls.begun }
    }

    /// A peer's part of a survey, if we have merged it.
    pub(super) fn merged_from(&self, peer: CopyId, survey: Survey) -> Option<&Source> {
        let source = self.peers[peer.index()].merged.as_ref()?;
        (source.pull > survey.pulls_before).then_some(source)
    }

    fn has_caught_up_answer(&self, peer: CopyId, survey: Survey) -> bool {
        self.merged_from(peer, survey).is_some_and(|source| source.standing > Standing::CatchingUp)
    }

    /// Whether we hold every write that was saved before the survey began.
    pub(super) fn has_surveyed_majority(&self, survey: Survey) -> bool {
        let answers = self.others().filter(|&peer| self.has_caught_up_answer(peer, survey));
        self.is_majority(answers.count(), self.is_caught_up())
    }

    pub(super) fn is_pulling(&self) -> bool {
        self.peers.iter().any(|peer| peer.transfer.is_some())
    }

    pub(super) fn refresh(&mut self, epoch: Epoch) {
        self.order_after_token_of(epoch);
        // A token may begin just after a majority has elected us. The later epoch's answer serves both.
        if self.pulls.refresh.is_some_and(|(later, _)| later > epoch) {
            return;
        }
        self.pulls.refresh = Some((epoch, self.survey_from_now()));
        if !epoch.is_token() {
            self.pull_from_all();
        }
        self.finish_refresh();
    }

    pub(super) fn finish_refresh(&mut self) {
        let Some((epoch, survey)) = self.pulls.refresh else { return };
        if !epoch.is_token() && !self.has_surveyed_majority(survey) {
            return;
        }
        self.pulls.refresh = None;
        // Any of these may have been answered as saved, and there is no time to make sure.
        let pending: Vec<_> = self.pending.batches().cloned().collect();
        for batch in pending {
            for (register, value) in batch.values {
                self.set_early(register, batch.version, value);
            }
        }
        self.notify(Notice::Refreshed(epoch));
    }

    /// A large snapshot is left to arrive. If it were begun afresh each time, it never might.
    pub(super) fn pull_from_all(&mut self) {
        for peer in self.others() {
            if self.peers[peer.index()].transfer.is_none() || !self.is_receiving_from(peer) {
                self.pull(peer, Scope::Pending);
            }
        }
    }

    pub(super) fn pull_to_converge(&mut self, peer: CopyId) {
        if self.standing == Standing::Serving && self.peers[peer.index()].transfer.is_none() {
            self.pull(peer, Scope::Saved);
        }
    }

    /// Pulls from the idle peers that some survey lacks. A peer's standing may improve, so on a
    /// tick, those whose answers have not been good enough are asked `again`.
    pub(super) fn pull_for_surveys(&mut self, again: bool) {
        let refresh = self.pulls.refresh.map(|(_, survey)| survey);
        let surveys = [refresh, self.survivor.survey, self.opening.survey(), self.look.survey()];
        for peer in self.others() {
            let lacks = |&survey: &Survey| again && !self.has_caught_up_answer(peer, survey);
            let is_unasked = |survey| self.merged_from(peer, survey).is_none();
            if self.peers[peer.index()].transfer.is_none()
                && (surveys.iter().flatten().any(lacks)
                    || self.opening.survey().is_some_and(is_unasked)
                    || self.catch_up_wants(peer, again))
            {
                self.pull(peer, Scope::Pending);
            }
        }
    }

    /// Asks for a new snapshot, in place of any that is on its way.
    fn pull(&mut self, peer: CopyId, scope: Scope) {
        if !self.outbox.has_met(peer) {
            return;
        }
        self.pulls.begun += 1;
        let Peer { cursor, open_cursor, .. } = self.peers[peer.index()];
        let all = Scope::All { open_since: open_cursor };
        let pull = Pull {
            number: self.pulls.begun,
            scope: if self.standing == Standing::Serving { scope } else { all },
            since: cursor,
            digest: self.digest(),
            has: self.large_batches(),
        };
        let delay = if self.pulls.refresh.is_some() { REFRESH_RETRY } else { PATIENCE };
        let retry = Retry::after(self.now.local, delay);
        self.wake_at(retry.at());
        self.outbox.send(peer, Part::Pull(pull.clone()));
        self.peers[peer.index()].transfer = Some(Transfer { pull, retry });
    }

    pub(super) fn retry_pulls(&mut self) {
        // A refresh must not outwait a queue that has just emptied.
        let is_refreshing = self.pulls.refresh.is_some();
        let grace = if is_refreshing { Duration::ZERO } else { self.congestion.grace() };
        for peer in self.others() {
            let Some(transfer) = &mut self.peers[peer.index()].transfer else { continue };
            if transfer.retry.fire(self.now.local, grace) {
                self.outbox.send(peer, Part::Pull(transfer.pull.clone()));
            }
            let at = transfer.retry.at();
            self.wake_at(at);
        }
    }

    pub(super) fn merge(&mut self, from: CopyId, snapshot: Snapshot) {
        let is_answered = |transfer: &mut Transfer| transfer.pull.number == snapshot.source.pull;
        let Some(transfer) = self.peers[from.index()].transfer.take_if(is_answered) else { return };
        if !transfer.pull.has.iter().all(|&version| self.has_large(version)) {
            // The snapshot leaves out a batch that we have let go since we asked.
            return self.pull(from, transfer.pull.scope.min(Scope::Pending));
        }
        let source = self.absorb_snapshot(snapshot);
        self.remember(&source.label.remembered);
        let peer = &mut self.peers[from.index()];
        peer.cursor = peer.cursor.max(source.cursor);
        (peer.level, peer.answered) = (Some(self.now.local), self.now.local);
        if let Scope::All { .. } = transfer.pull.scope {
            peer.open_cursor = source.cursor.actions;
        }
        if transfer.pull.scope >= Scope::Pending {
            peer.merged = Some(source);
        }
        if !std::mem::replace(&mut self.catch_up.has_merged, true) {
            self.opening.note_progress(self.now.local);
        }
        self.finish_refresh();
        self.finish_return();
        self.advance_look();
    }
}
