//! A holder's look at a majority, after which control has every setting that was saved before it began.
//!
//! It asks for [previews](super::preview), so it waits for no disk and fetches no recipe. A write that an
//! answer has only as pending may have been saved. That is settled by the answer of its writer, which
//! alone can have told its client so, or by a later answer that no longer has it pending.

use std::collections::{BTreeMap, BTreeSet};

use baton_model::{CopyId, LocalTime};

use super::context::Context;
use super::link::Subject;
use super::preview::Previews;
use super::pulls::Pulls;
use super::state::State;
use crate::message::{Occasion, Preview};
use crate::registers::Batch;
use crate::retry::Retry;
use crate::{Notice, Version};

#[derive(Clone, Debug, Default)]
pub(super) struct Looks {
    open: Option<Look>,
    /// For each peer, the count of its changes up to which looks have brought control its saved values.
    told: BTreeMap<CopyId, u64>,
}

#[derive(Clone, Debug)]
struct Look {
    number: u64,
    began: LocalTime,
    retry: Retry,
    /// For us, and each peer that has answered: the writes that it has had pending throughout.
    doubts: BTreeMap<CopyId, BTreeSet<Version>>,
}

impl Looks {
    pub fn is_idle(&self) -> bool {
        self.open.is_none()
    }

    /// Begins a look, in place of any that is under way. It has yet to [ask](Self::ask).
    pub fn begin(&mut self, cx: &Context, state: &State, previews: &Previews, number: u64) {
        let ours = state.pending.batches().filter(|batch| previews.is_untold(cx, state, batch));
        let ours = (cx.me, ours.map(|batch| batch.version).collect());
        let doubts = cx.is_caught_up().then_some(ours).into_iter().collect();
        self.open = Some(Look { number, began: cx.now.local, retry: Retry::default(), doubts });
    }

    pub fn awaits(&self, preview: &Preview) -> bool {
        self.open.as_ref().is_some_and(|look| preview.occasion == Occasion::Look(look.number))
    }

    /// A peer has restarted, or we have given up what it told us.
    pub fn forget(&mut self, peer: CopyId) {
        self.told.remove(&peer);
        self.open.iter_mut().for_each(|look| _ = look.doubts.remove(&peer));
    }

    /// Asks those whose answers do not count yet, if it is time to.
    pub fn ask(&mut self, cx: &mut Context, state: &State, previews: &Previews, pulls: &Pulls) {
        let Some(look) = &mut self.open else { return };
        let (now, occasion) = (cx.now.local, Occasion::Look(look.number));
        if look.retry.at() == LocalTime::default()
            || look.retry.fire(now, cx.link.congestion().grace())
        {
            look.retry.wait_at_least(now, cx.link.round_trip().timeout());
            for peer in cx.others() {
                let is_answered = cx.link.outlines.has(peer, Subject::Preview(occasion));
                if !is_answered && !look.counts(cx, state, peer) {
                    let told = self.told.get(&peer).copied().unwrap_or_default();
                    let since = told.max(pulls.cursor_of(peer).values);
                    previews.want(cx, state, peer, occasion, since);
                }
            }
        }
        cx.link.wake_at(look.retry.at());
    }

    /// Takes an answer that is [awaited](Self::awaits), and tells control of its saved values.
    pub fn take(
        &mut self,
        cx: &mut Context,
        state: &mut State,
        previews: &Previews,
        from: CopyId,
        Preview { saved, changes, pending, named, .. }: Preview,
    ) {
        let Some(look) = &mut self.open else { return };
        state.tell_control_of_saved(cx, saved);
        self.told.entry(from).and_modify(|told| *told = changes.max(*told)).or_insert(changes);
        let is_untold = |batch: &&Batch| previews.is_untold(cx, state, batch);
        let untold = pending.iter().filter(is_untold).map(|batch| batch.version);
        let doubts: BTreeSet<_> = untold.chain(named).collect();
        let earlier = look.doubts.entry(from).or_insert_with(|| doubts.clone());
        earlier.retain(|version| doubts.contains(version));
    }

    /// Tells control if the look is over. Heartbeats end one too, in their own time.
    pub fn finish(&mut self, cx: &mut Context, state: &State) {
        let is_over = |look: &mut Look| {
            let answers = cx.others().filter(|&peer| look.counts(cx, state, peer)).count();
            cx.is_majority(answers, look.counts(cx, state, cx.me))
                || state.written_age(cx, cx.now.local) < cx.now.local - look.began
        };
        if let Some(Look { number, .. }) = self.open.take_if(is_over) {
            cx.effects.notify(Notice::Looked(number));
        }
    }
}

impl Look {
    /// Whether control has every write that a copy had helped to save when the look began.
    fn counts(&self, cx: &Context, state: &State, copy: CopyId) -> bool {
        let is_settled = |&version: &Version| {
            let writer = version.writer();
            copy == cx.me && !state.pending.holds(version)
                || writer == cx.me && version.is_from(cx.boot)
                || cx.peers.has_present_writer(version) && self.doubts.contains_key(&writer)
        };
        self.doubts.get(&copy).is_some_and(|doubts| doubts.iter().all(is_settled))
    }
}
