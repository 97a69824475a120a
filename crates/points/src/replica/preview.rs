//! Brings a new holder the settings that control uses, ahead of snapshots that are slow to come.
//!
//! A snapshot carries every recipe that its asker has missed, and a gateway that has no state is not
//! driven until its holder has a majority's saved settings. A *preview* is only the part of a snapshot
//! that control needs. Its saved values go to control alone, since they may be only part of a batch.
//!
//! It merely names a large pending batch that is still left to its writer. Had that been saved before
//! the election, then either its writer would show it, or some copy of any majority would show it or hold
//! it irrevocably for a write-back. So a preview counts once those writers have answered too.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{Copies, CopyId, Epoch, PointId};

use super::context::Context;
use super::held::WRITER_SILENCE;
use super::link::Subject;
use super::pulls::Pulls;
use super::state::State;
use crate::message::{Bulky, Occasion, Part, Preview, PreviewWanted};
use crate::outbox::{ROUTINE_BYTES, size_of_encoded};
use crate::record::Record;
use crate::registers::{Batch, Register};
use crate::retry::Retry;
use crate::version::mix;
use crate::{Notice, Version};

/// Output may be waiting, so a preview is soon asked for again.
const RETRY: Duration = Duration::from_millis(40);

#[derive(Clone, Debug, Default)]
pub(super) struct Previews {
    /// The written points that control uses, in order, and their digest, once it has said.
    used: Option<(Vec<PointId>, u64)>,
    /// The refresh that the rest is for.
    epoch: Epoch,
    retry: Retry,
    /// For each peer whose present life has answered, the batches that it only named.
    named: BTreeMap<CopyId, Vec<Named>>,
    /// The [sources](Notice::Sources) that we last told control of, if it has asked for them.
    listed: Option<Copies>,
}

#[derive(Clone, Copy, Debug)]
struct Named {
    version: Version,
    is_revocable: bool,
}

impl Previews {
    pub fn note_used(&mut self, mut points: Vec<PointId>) {
        points.sort_unstable();
        let digest = mix(points.iter().map(|point| point.0.into()));
        self.used = Some((points, digest));
    }

    /// A refresh has begun.
    pub fn begin(&mut self, epoch: Epoch) {
        (self.epoch, self.retry, self.listed) = (epoch, Retry::default(), None);
        self.named.clear();
    }

    pub fn awaits(&self, preview: &Preview) -> bool {
        preview.occasion == Occasion::Refresh(self.epoch)
    }

    pub fn has_any(&self) -> bool {
        !self.named.is_empty()
    }

    /// A peer has restarted.
    pub fn forget(&mut self, peer: CopyId) {
        self.named.remove(&peer);
    }

    /// Asks those that have yet to answer, if the refresh waits while something large is arriving.
    pub fn ask(&mut self, cx: &mut Context, state: &State, pulls: &Pulls) {
        let is_held_up = pulls.refresh_survey().is_some() && cx.is_receiving();
        if !is_held_up || self.used.is_none() {
            return;
        }
        if self.retry.fire(cx.now.local, cx.link.congestion().grace()) {
            self.retry.wait_at_least(cx.now.local, RETRY);
            let occasion = Occasion::Refresh(self.epoch);
            for peer in cx.others() {
                let is_answered = cx.link.outlines.has(peer, Subject::Preview(occasion));
                if !is_answered && !self.counts(cx, state, pulls, peer) {
                    self.want(cx, state, peer, occasion, pulls.cursor_of(peer).values);
                }
            }
        }
        cx.link.wake_at(self.retry.at());
    }

    /// Asks a peer for what it has saved `since` this count of its changes.
    pub fn want(
        &self,
        cx: &mut Context,
        state: &State,
        of: CopyId,
        occasion: Occasion,
        since: u64,
    ) {
        if let Some((_, used)) = self.used {
            let has = state.pending.large_batches();
            cx.link.send(of, Part::WantPreview(PreviewWanted { occasion, used, since, has }));
        }
    }

    /// Answers a holder whose control uses the same points as ours, if we have caught up.
    pub fn answer(&self, cx: &mut Context, state: &State, from: CopyId, wanted: &PreviewWanted) {
        let subject = Subject::Preview(wanted.occasion);
        let may_answer = cx.is_caught_up() && !cx.link.has_in_hand(from, subject);
        let used = self.used.as_ref().filter(|&&(_, digest)| may_answer && digest == wanted.used);
        let Some((used, _)) = used else { return };
        if let Occasion::Look(number) = wanted.occasion {
            cx.link.cancel(
                from,
                |it| matches!(*it, Subject::Preview(Occasion::Look(n)) if n < number),
            );
        }
        let bulky = Bulky::Preview(Box::new(preview(cx, state, used, wanted)));
        match size_of_encoded(&bulky) {
            ..=ROUTINE_BYTES => cx.link.send(from, bulky.into()),
            _ => cx.link.send_bulky(cx.now.local, from, bulky),
        }
    }

    /// Tells control of a preview's saved values, and holds its pending batches.
    pub fn take(&mut self, cx: &mut Context, state: &mut State, from: CopyId, preview: Preview) {
        if !self.awaits(&preview) {
            return;
        }
        let Preview { saved, pending, named, revocable, .. } = preview;
        state.tell_control_of_saved(cx, saved);
        let mut records = pending.into_iter().map(Record::Pending).collect();
        state.withdrawals.leave_out_withdrawn(&mut records, &revocable);
        records.into_iter().for_each(|record| state.apply(cx, record));
        state.pending.note_overdue(&revocable);
        state.pending.void_denials(cx.now.local);
        let is_revocable = |version| revocable.iter().any(|it| it.version == version);
        let name = |version| Named { version, is_revocable: is_revocable(version) };
        self.named.insert(from, named.into_iter().map(name).collect());
    }

    /// Whether control has been told, or we hold, every setting that was saved before the refresh began.
    pub fn are_from_a_majority(&self, cx: &Context, state: &State, pulls: &Pulls) -> bool {
        let answers = cx.others().filter(|&peer| self.counts(cx, state, pulls, peer));
        cx.is_majority(answers.count(), cx.is_caught_up())
    }

    pub fn want_sources(&mut self, epoch: Epoch) {
        if epoch == self.epoch {
            self.listed = Some(Copies::default());
        }
    }

    /// Tells control whose writes it has. A client's pending batch may be one of those, so it must be settled first.
    pub fn list_sources(&mut self, cx: &mut Context, state: &State, pulls: &Pulls) {
        if self.listed.is_none() || pulls.refresh_survey().is_none() || !cx.is_caught_up() {
            return;
        }
        let answered = cx.others().filter(|&peer| self.counts(cx, state, pulls, peer));
        let sources = answered.chain([cx.me]).collect();
        let is_in_doubt = |batch: &Batch| self.is_untold(cx, state, batch);
        if self.listed != Some(sources) && !state.pending.batches().any(is_in_doubt) {
            self.listed = Some(sources);
            cx.effects.notify(Notice::Sources(self.epoch, sources));
        }
    }

    /// Whether a batch is a client's, and has a value that control uses and lacks.
    pub fn is_untold(&self, cx: &Context, state: &State, batch: &Batch) -> bool {
        let is_news = |at| state.values.is_news_to_control(at, batch.version);
        batch.version.is_a_clients(cx.roster())
            && batch.values.iter().any(|&(at, _)| self.is_used(state, at) && is_news(at))
    }

    fn is_used(&self, state: &State, at: Register) -> bool {
        self.used.as_ref().is_some_and(|(used, _)| is_among(used, state, at))
    }

    fn counts(&self, cx: &Context, state: &State, pulls: &Pulls, peer: CopyId) -> bool {
        let survey = pulls.refresh_survey();
        let is_merged = |peer| survey.is_some_and(|it| pulls.has_caught_up_answer(peer, it));
        let has_writer_answered = |version: Version| {
            let writer = version.writer();
            writer == cx.me && version.is_from(cx.boot)
                || cx.peers.has_present_writer(version)
                    && (self.named.contains_key(&writer) || is_merged(writer))
        };
        let is_settled = |&Named { version, is_revocable }: &Named| {
            state.pending.has_large(version)
                || is_revocable
                    && (has_writer_answered(version) || state.withdrawals.is_known(version))
        };
        is_merged(peer) || self.named.get(&peer).is_some_and(|named| named.iter().all(is_settled))
    }
}

/// Whether a register is one of these points, or says when an order to one was issued.
fn is_among(points: &[PointId], state: &State, at: Register) -> bool {
    let registers = state.values.registers();
    let point = registers.point_of(at).or_else(|| registers.order_of(at));
    point.is_some_and(|point| points.binary_search(&point).is_ok())
}

fn preview(cx: &Context, state: &State, used: &[PointId], wanted: &PreviewWanted) -> Preview {
    let registers = state.values.registers();
    let is_used = |at| is_among(used, state, at);
    let mut saved = BTreeMap::<_, Vec<_>>::new();
    for (at, version, value) in registers.changed_since(wanted.since).filter(|it| is_used(it.0)) {
        saved.entry(version).or_default().push((at, value));
    }
    let is_left_to_writer = |version: Version| {
        let heard =
            cx.peers.heard(version.writer()).filter(|_| cx.peers.has_present_writer(version));
        state.pending.is_revocable(version)
            && (version.writer() == cx.me && version.is_from(cx.boot)
                || heard.is_some_and(|heard| cx.now.local - heard < WRITER_SILENCE))
    };
    let matters = |batch: &&Batch| {
        batch.values.iter().any(|&(at, _)| is_used(at) && state.values.is_news(at, batch.version))
    };
    let is_named = |it: &&Batch| {
        wanted.has.contains(&it.version) || it.is_large() && is_left_to_writer(it.version)
    };
    let (named, pending): (Vec<_>, Vec<_>) =
        state.pending.batches().filter(matters).partition(is_named);
    Preview {
        occasion: wanted.occasion,
        changes: registers.changes(),
        saved: saved.into_iter().map(|(version, values)| Batch { version, values }).collect(),
        pending: pending.into_iter().cloned().collect(),
        named: named.into_iter().map(|batch| batch.version).collect(),
        revocable: state.pending.revocable(cx.now.local).collect(),
    }
}
