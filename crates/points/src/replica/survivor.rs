//! Writes under the arbiter's token: shown without a majority, and saved when one returns.
//!
//! A majority's counters go up in steps, and a survivor counts in the gap above the newest write that it,
//! control or [an earlier survivor](crate::Landmarks) has held. Its writes then outrank all that it has seen, and yield to whatever a majority saves
//! later, whether or not that has heard of the token. No node can tell such a write from one that was saved
//! just before the token and that the survivor missed, so they yield to that too.
//!
//! They keep their versions when they are written again, so doing that twice, as an old disk might,
//! changes nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use baton_model::PointId;

use super::context::Context;
use super::pulls::{Pulls, Survey};
use super::state::State;
use super::tickets::Asker;
use super::values::Values;
use crate::log::SaveNumber;
use crate::record::Record;
use crate::registers::{Batch, Register};
use crate::version::COUNTER_STEP;
use crate::{Error, Event, MAX_BATCH, Standing, Ticket, Version, Written};

/// Each token begins so much further into a gap, up to its middle. A second survivor's
/// writes then outrank a thousand of the first's that it never saw.
const ROOM_FOR_A_TOKEN: u64 = 1 << 10;

/// Writes are refused while this much is unsaved. A batch is dropped once it is all overwritten.
const MAX_WEIGHT: usize = 40 * MAX_BATCH;

#[derive(Clone, Debug, Default)]
pub(super) struct Survivor {
    /// Writes on their way to our own disk. They are shown only then, so that a restart does not
    /// take them back.
    syncing: VecDeque<(SaveNumber, Option<Ticket>, Batch)>,
    /// What the states use that control is still fetching, and the writes that wait for their versions until it has.
    awaited: BTreeSet<Register>,
    early: BTreeMap<Ticket, Vec<(Register, f64)>>,
    /// Finds what the majority saved meanwhile, before we write over it.
    survey: Option<Survey>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Token {
    pub reseed: Reseed,
    pub number: u32,
}

/// How far a token's reseed has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reseed {
    NotAllowed,
    /// It has no number until we are sure to know of every earlier one.
    Allowed,
    Announced,
}

/// How far into a gap the writes under the token of this number begin.
fn first_place(token: u32) -> u64 {
    (u64::from(token) * ROOM_FOR_A_TOKEN).min(COUNTER_STEP / 2)
}

fn next_version(cx: &Context, values: &mut Values) -> Result<Version, Error> {
    let least = first_place(cx.token.map_or(0, |token| token.number));
    values.next_version_in_gap(cx, least).ok_or(Error::SurvivorIsFull)
}

/// The next holder takes a survivor's control to have every write that the survivor helped to save. So one
/// that came during the token is used too, like those that were pending when it began.
fn use_writes_in_doubt(cx: &mut Context, state: &mut State) {
    let is_unused = |batch: &&Batch| {
        batch.values.iter().any(|&(at, _)| state.values.is_news_to_control(at, batch.version))
    };
    let unused: Vec<_> = state.pending.left_in_doubt(cx).filter(is_unused).cloned().collect();
    unused.into_iter().for_each(|batch| state.show_unsaved(cx, batch, true));
}

impl Survivor {
    pub fn begin(&self, cx: &mut Context, state: &mut State, number: u32, reseed: bool) {
        let reseed = if reseed { Reseed::Allowed } else { Reseed::NotAllowed };
        cx.token = Some(Token { reseed, number });
        // Nobody can tell us whether these were saved, so they are the best that we have.
        state.take_up_set_aside(cx);
        let pending: Vec<_> = state.pending.batches().cloned().collect();
        pending.into_iter().for_each(|batch| state.show_unsaved(cx, batch, true));
        state.values.inherit_what_is_ahead(cx);
    }

    pub fn stop(&mut self, cx: &mut Context) {
        cx.token = None;
        self.awaited.clear();
        for ticket in std::mem::take(&mut self.early).into_keys() {
            cx.answer_write(ticket, Err(Error::NoMajority));
        }
    }

    pub fn await_states(&mut self, cx: &mut Context, values: &mut Values, used: &[PointId]) {
        self.awaited = used.iter().filter_map(|&it| values.registers().of_point(it)).collect();
        for (ticket, written) in std::mem::take(&mut self.early) {
            if self.is_early(&written) {
                self.early.insert(ticket, written);
            } else if cx.tickets.is_open(ticket) {
                match next_version(cx, values) {
                    Ok(version) => {
                        self.take_write(cx, values, Batch { version, values: written }, ticket);
                    }
                    Err(error) => cx.answer_write(ticket, Err(error)),
                }
            }
        }
    }

    pub fn abandon(&mut self, cx: &mut Context, ticket: Ticket) {
        if self.early.remove(&ticket).is_some() {
            cx.answer_write(ticket, Err(Error::Abandoned));
        }
    }

    /// Drops the writes from before a reseed that we missed. A survivor under a later token may have known
    /// nothing of it, if only because its disk was lost, and what that took is still owed.
    pub fn give_up_writes(&mut self, cx: &mut Context, state: &mut State) {
        let least = first_place(cx.log.label.reseeds.done + 1);
        let is_later = |batch: &Batch| batch.version.major % COUNTER_STEP >= least;
        self.syncing.retain(|(.., batch)| is_later(batch));
        let owed: Vec<_> =
            state.values.unsaved().batches().filter(|it| is_later(it)).cloned().collect();
        state.give_up_values(cx);
        owed.into_iter().for_each(|batch| state.show_unsaved(cx, batch, false));
    }

    pub fn survey(&self) -> Option<Survey> {
        self.survey
    }

    pub fn is_syncing(&self) -> bool {
        !self.syncing.is_empty()
    }

    /// Every unsaved batch, shown or not.
    pub fn batches<'a>(&'a self, values: &'a Values) -> impl Iterator<Item = &'a Batch> {
        values.unsaved().batches().chain(self.syncing.iter().map(|(.., batch)| batch))
    }

    /// Takes a client's write.
    pub fn write(
        &mut self,
        cx: &mut Context,
        values: &mut Values,
        written: Vec<(Register, f64)>,
    ) -> Result<Ticket, Error> {
        self.early.retain(|&ticket, _| cx.tickets.is_open(ticket));
        let early = self.early.values().map(Vec::len);
        if self.batches(values).map(Batch::weight).chain(early).sum::<usize>() > MAX_WEIGHT {
            return Err(Error::Busy);
        }
        if self.is_early(&written) {
            let ticket = cx.tickets.issue(cx.now.local, Asker::Writer)?;
            self.early.insert(ticket, written);
            return Ok(ticket);
        }
        let version = next_version(cx, values)?;
        let ticket = cx.tickets.issue(cx.now.local, Asker::Writer)?;
        self.take_write(cx, values, Batch { version, values: written }, ticket);
        Ok(ticket)
    }

    /// An older write that still waits would replace this one, though its client may have given it up unseen.
    fn take_write(&mut self, cx: &mut Context, values: &mut Values, batch: Batch, ticket: Ticket) {
        let written = BTreeSet::from_iter(batch.values.iter().map(|&(at, _)| at));
        let is_written = |(at, _): &(Register, f64)| written.contains(at);
        for (older, _) in self.early.extract_if(..ticket, |_, it| it.iter().any(is_written)) {
            cx.answer_write(older, Err(Error::Overtaken));
        }
        self.keep_unsaved(cx, values, batch, Some(ticket));
    }

    fn is_early(&self, written: &[(Register, f64)]) -> bool {
        written.iter().any(|(register, _)| self.awaited.contains(register))
    }

    pub fn keep_unsaved(
        &mut self,
        cx: &mut Context,
        values: &mut Values,
        batch: Batch,
        ticket: Option<Ticket>,
    ) {
        if self.batches(values).all(|kept| kept.version != batch.version) {
            values.note_held(&batch);
            cx.log.record(Record::Unsaved(batch.clone()));
            self.syncing.push_back((cx.log.barrier(), ticket, batch));
        }
    }

    pub fn finish_synced_writes(&mut self, cx: &mut Context, state: &mut State) {
        while let Some((_, ticket, batch)) =
            self.syncing.pop_front_if(|(save, ..)| cx.log.has_synced(*save))
        {
            let version = batch.version;
            state.show_unsaved(cx, batch, false);
            if let Some(ticket) = ticket {
                cx.answer_write(ticket, Ok(Written { version, saved: false }));
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Context, state: &mut State, pulls: &Pulls) {
        self.drop_failed_writes(cx);
        if cx.is_surviving() && !cx.peers.is_in_touch(cx.now.local) {
            use_writes_in_doubt(cx, state);
        }
        state.values.unsaved_mut().drop_overwritten();
        state.values.tend_inherited(cx);
        let back =
            cx.peers_in_reach().filter(|&(_, standing)| standing > Standing::CatchingUp).count();
        let may_disinherit = !cx.is_surviving() && !state.values.inherited.is_empty();
        if (state.values.unsaved().is_owed() || may_disinherit) && cx.is_majority(back, true) {
            self.survey.get_or_insert(pulls.survey_from_now());
        }
        // The survey may have lacked only ourselves, if we were catching up when the others answered.
        self.finish_return(cx, state, pulls);
    }

    /// A write whose client was told that it failed must not take effect when the disk recovers, nor at a
    /// restart. Control's replies have no ticket, and stay.
    fn drop_failed_writes(&mut self, cx: &mut Context) {
        let before = self.syncing.len();
        self.syncing
            .retain(|(_, ticket, _)| ticket.is_none_or(|ticket| cx.tickets.is_open(ticket)));
        if self.syncing.len() < before {
            cx.log.rewrite();
        }
    }

    /// Once we have seen what the majority saved, our unsaved writes become ordinary ones, and what we
    /// inherited is either among our values or was never saved.
    pub fn finish_return(&mut self, cx: &mut Context, state: &mut State, pulls: &Pulls) {
        if self.survey.take_if(|survey| pulls.has_surveyed_majority(cx, *survey)).is_some() {
            let owed = state.values.unsaved_mut().take_owed();
            if !owed.is_empty() {
                cx.effects.report(Event::WritingAgain(owed.len()));
            }
            if !cx.is_surviving() {
                state.values.disinherit(cx);
            }
            owed.into_iter()
                .for_each(|batch| state.pending.write_back(cx, &mut state.values, batch));
        }
    }
}
