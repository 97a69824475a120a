//! Writes under the arbiter's token: shown without a majority, and saved when one returns.
//!
//! A survivor may not know the latest counter, so the token's generation goes into the high bits
//! of its own. Its writes then outrank all that was saved before the token, and yield to what a
//! majority saves after it has taken the line back. They keep their versions when they are
//! written again, so doing that twice, as an old disk might, changes nothing.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use baton_model::{Epoch, PointId, Setting};

use super::Replica;
use super::pulls::Survey;
use super::tickets::Asker;
use crate::log::SaveNumber;
use crate::record::Record;
use crate::registers::{Batch, Register};
use crate::{Error, Event, MAX_BATCH, Standing, Ticket, Version, Written};

pub(super) const GENERATION_SHIFT: u32 = 44;

/// Writes are refused while this much is unsaved. A batch is dropped once it is all overwritten.
const MAX_WEIGHT: usize = 40 * MAX_BATCH;

#[derive(Clone, Debug, Default)]
pub(super) struct Survivor {
    token: Option<Token>,
    /// Writes on their way to our own disk. They are shown only then, so that a restart does not
    /// take them back.
    syncing: VecDeque<(SaveNumber, Option<Ticket>, Batch)>,
    unsaved: BTreeMap<Version, Unsaved>,
    /// The unsaved values that are later than the shown ones.
    newest: BTreeMap<Register, (Version, f64)>,
    /// What control runs on, where that came from a gateway and not from us. It is only shown.
    pub in_use: BTreeMap<PointId, Setting>,
    /// Finds what the majority saved meanwhile, before we write over it.
    pub survey: Option<Survey>,
}

#[derive(Clone, Copy, Debug)]
struct Token {
    reseed: bool,
}

#[derive(Clone, Debug)]
struct Unsaved {
    batch: Batch,
    is_pending: bool,
}

impl Survivor {
    pub fn is_surviving(&self) -> bool {
        self.token.is_some()
    }

    pub fn is_seed(&self) -> bool {
        self.token.is_some_and(|token| token.reseed)
    }

    pub fn is_syncing(&self) -> bool {
        !self.syncing.is_empty()
    }

    pub fn stop(&mut self) {
        self.token = None;
        self.in_use.clear();
    }

    pub fn value_of(&self, register: Register) -> Option<(Version, f64)> {
        self.newest.get(&register).copied()
    }

    pub fn unsaved_points(&self) -> usize {
        self.newest.len()
    }

    pub fn batches(&self) -> impl Iterator<Item = &Batch> {
        let syncing = self.syncing.iter().map(|(.., batch)| batch);
        self.unsaved.values().map(|unsaved| &unsaved.batch).chain(syncing)
    }
}

/// The start of the lower half of a token's generation, or for a majority's epoch, of the upper half.
fn counter_after(epoch: Epoch) -> u64 {
    let is_upper = epoch.generation() > 0 && !epoch.is_token();
    u64::from(epoch.generation()) << GENERATION_SHIFT
        | u64::from(is_upper) << (GENERATION_SHIFT - 1)
}

impl Replica {
    pub(super) fn survive(&mut self, epoch: Epoch, reseed: bool) {
        self.survivor.token = Some(Token { reseed });
        self.order_after_token_of(epoch);
        // Nobody can tell us whether these were saved, so they are the best that we have.
        self.take_up_set_aside();
        let pending: Vec<_> = self.pending.batches().cloned().collect();
        pending.into_iter().for_each(|batch| self.show_unsaved(batch, true));
    }

    pub(super) fn order_after_token_of(&mut self, epoch: Epoch) {
        self.writes.raise_counter(counter_after(epoch));
    }

    pub(super) fn write_unsaved(&mut self, batch: Batch) -> Result<Ticket, Error> {
        if self.survivor.batches().map(Batch::weight).sum::<usize>() > MAX_WEIGHT {
            return Err(Error::Busy);
        }
        let ticket = self.tickets.issue(self.now.local, Asker::Writer)?;
        let batch = Batch { version: self.next_version(), ..batch };
        self.keep_unsaved(batch, Some(ticket));
        Ok(ticket)
    }

    pub(super) fn keep_unsaved(&mut self, batch: Batch, ticket: Option<Ticket>) {
        if self.survivor.batches().all(|kept| kept.version != batch.version) {
            batch
                .values
                .iter()
                .for_each(|&(register, _)| self.note_version(register, batch.version));
            self.log.record(Record::Unsaved(batch.clone()));
            self.survivor.syncing.push_back((self.log.barrier(), ticket, batch));
        }
    }

    pub(super) fn finish_unsaved_writes(&mut self) {
        while let Some((_, ticket, batch)) =
            self.survivor.syncing.pop_front_if(|(save, ..)| self.log.has_synced(*save))
        {
            let version = batch.version;
            self.show_unsaved(batch, false);
            if let Some(ticket) = ticket {
                self.answer_write(ticket, Ok(Written { version, saved: false }));
            }
        }
    }

    pub(super) fn show_unsaved(&mut self, batch: Batch, is_pending: bool) {
        let version = batch.version;
        for &(register, value) in &batch.values {
            self.set_early(register, version, value);
            let is_point = self.registers.point_of(register).is_some();
            if is_point && version > self.written_value(register).0 {
                self.note_version(register, version);
                self.survivor.newest.insert(register, (version, value));
            }
        }
        self.survivor.unsaved.entry(version).or_insert(Unsaved { batch, is_pending });
    }

    /// A saved value has arrived for a point that may have an unsaved one.
    pub(super) fn settle_unsaved(
        &mut self,
        point: PointId,
        at: Register,
        version: Version,
        saved: f64,
    ) {
        let Some((ours, unsaved)) = self.survivor.value_of(at) else { return };
        let is_foreign = !self.survivor.unsaved.contains_key(&version);
        if is_foreign && !self.survivor.unsaved[&ours].is_pending && saved != unsaved {
            self.report(Event::Conflict { point, unsaved, saved, unsaved_wins: ours > version });
        }
        if version >= ours {
            self.survivor.newest.remove(&at);
        }
    }

    pub(super) fn tick_survivor(&mut self) {
        let Survivor { unsaved, newest, .. } = &mut self.survivor;
        unsaved.retain(|version, unsaved| {
            let shows = |(at, _): &(Register, f64)| newest.get(at).is_some_and(|n| n.0 == *version);
            unsaved.batch.values.iter().any(shows)
        });
        let is_owed = unsaved.values().any(|unsaved| !unsaved.is_pending);
        let back =
            self.peers_in_reach().filter(|&(_, standing)| standing > Standing::CatchingUp).count();
        if is_owed && self.survivor.survey.is_none() && self.is_majority(back, true) {
            self.survivor.survey = Some(self.survey_from_now());
        }
        // The survey may have lacked only ourselves, if we were catching up when the others answered.
        self.finish_return();
    }

    /// Once we have seen what the majority saved, our unsaved writes become ordinary ones.
    pub(super) fn finish_return(&mut self) {
        if !self.survivor.survey.is_some_and(|survey| self.has_surveyed_majority(survey)) {
            return;
        }
        self.survivor.survey = None;
        let unsaved = self.survivor.unsaved.values_mut();
        let owed =
            unsaved.filter_map(|u| (!mem::replace(&mut u.is_pending, true)).then_some(&u.batch));
        let batches: Vec<_> = owed.cloned().collect();
        self.report(Event::WritingAgain(batches.len()));
        batches.into_iter().for_each(|batch| self.write_back(batch));
    }
}
