//! Refuses a message that names what this line lacks, or a counter or an era that it cannot have
//! reached. [`SanityLimit`] says why there is a limit.

use baton_model::{Epoch, LocalTime, Roster, SanityLimit};

use super::context::Context;
use super::streams::Streams;
use super::values::Values;
use crate::ledger::Entry;
use crate::message::Part;
use crate::publisher::GENERATION_SHIFT as INCARNATION_SHIFT;
use crate::record::{Label, Record, Reseeds};
use crate::registers::{Batch, Register};
use crate::version::{COUNTER_SHIFT, EPOCH_SHIFT, as_epoch};
use crate::{Landmarks, Version};

#[derive(Clone, Debug)]
pub(super) struct Validator {
    sanity_limit: SanityLimit,
    gateways: usize,
}

impl Validator {
    pub fn new(roster: Roster, ours: &Label, now: LocalTime) -> Self {
        let mut sanity_limit = SanityLimit::new(as_epoch(ours.counter_ceiling, COUNTER_SHIFT), now);
        sanity_limit.extend_to(Epoch::of_generation(ours.reseeds.heard));
        Self { sanity_limit, gateways: roster.gateways.into() }
    }

    /// Whether every id in a part exists here, and every version can have been reached.
    pub fn fits(&mut self, cx: &Context, values: &Values, streams: &Streams, part: &Part) -> bool {
        match part {
            Part::Heartbeat(heartbeat) => self.believes_counter(cx, heartbeat.counter),
            Part::Query { reserve: counter, times, .. } | Part::Counter { counter, times, .. } => {
                self.believes_counter(cx, *counter)
                    && times.iter().all(|time| time.gateway.index() < self.gateways)
            }
            Part::Enquiry(enquiry) => self.believes_counter(cx, enquiry.version.major),
            Part::Propose { batch, .. } | Part::Learn(batch) => self.batch_fits(cx, values, batch),
            Part::Question { writes, .. } => {
                writes.iter().all(|(_, register)| (register.0 as usize) < values.registers().len())
            }
            Part::Snapshot(snapshot) => {
                let mut batches = snapshot.shown.iter().chain(&snapshot.set_aside);
                self.believes_counter(cx, snapshot.source.counter)
                    && batches.all(|batch| self.batch_fits(cx, values, batch))
                    && snapshot.records.iter().all(|record| self.record_fits(cx, values, record))
            }
            Part::Preview(preview) => {
                let mut batches = preview.saved.iter().chain(&preview.pending);
                batches.all(|batch| self.batch_fits(cx, values, batch))
            }
            Part::Consider { entry, .. }
            | Part::Considered { entry, .. }
            | Part::Decided { entry, .. } => entry_fits(cx, entry),
            Part::Receipt { stream, .. } | Part::Newest { stream, .. } => *stream < streams.len(),
            Part::Page { stream, delivery } => streams.fits(*stream, &delivery.page),
            Part::Reseeds(reseeds) => self.believes_reseeds(cx, *reseeds),
            _ => true,
        }
    }

    fn record_fits(&mut self, cx: &Context, values: &Values, record: &Record) -> bool {
        match record {
            Record::Shown(register, version, _) => self.believes(cx, values, *register, *version),
            Record::Pending(batch) => self.batch_fits(cx, values, batch),
            Record::Action(_, entry, _) => entry_fits(cx, entry),
            Record::Saved(_) | Record::Unsaved(_) | Record::Inherited(..) => false,
            Record::Withdrawn(_) | Record::Bound(_) => true,
        }
    }

    pub fn batch_fits(&mut self, cx: &Context, values: &Values, batch: &Batch) -> bool {
        batch.values.iter().all(|&(register, _)| self.believes(cx, values, register, batch.version))
    }

    fn believes_reseeds(&mut self, cx: &Context, reseeds: Reseeds) -> bool {
        reseeds.is_possible()
            && self.sanity_limit.admits(cx.now.local, Epoch::of_generation(reseeds.heard))
    }

    /// Adds to our landmarks those of a gateway's that can be believed.
    pub fn hear_landmarks(&mut self, cx: &Context, ours: &mut Landmarks, theirs: Landmarks) {
        ours.hear(cx.now.local, &mut self.sanity_limit, theirs);
    }

    pub fn believes_counter(&mut self, cx: &Context, counter: u64) -> bool {
        self.sanity_limit.admits(cx.now.local, as_epoch(counter, COUNTER_SHIFT))
    }

    pub fn believes_era(&mut self, cx: &Context, values: &Values, stream: usize, era: u64) -> bool {
        let shift = self.shift_of(values, values.registers().of_stream(stream));
        self.sanity_limit.admits(cx.now.local, as_epoch(era, shift))
    }

    /// Whether the register exists, and can have come as far as this version.
    fn believes(
        &mut self,
        cx: &Context,
        values: &Values,
        register: Register,
        version: Version,
    ) -> bool {
        (register.0 as usize) < values.registers().len()
            && self
                .sanity_limit
                .admits(cx.now.local, as_epoch(version.major, self.shift_of(values, register)))
    }

    /// Takes a record from our own disk. Earlier releases believed anything, so it may have a version
    /// that leaves no room. That is moved to the middle of the range, to the same place at every copy.
    pub fn with_room_above(&mut self, values: &Values, mut record: Record) -> Record {
        let (register, version) = match &mut record {
            Record::Shown(register, version, _) | Record::Inherited(register, version, _) => {
                (*register, version)
            }
            Record::Pending(batch) | Record::Unsaved(batch) if !batch.values.is_empty() => {
                (batch.values[0].0, &mut batch.version)
            }
            _ => return record,
        };
        let shift = self.shift_of(values, register);
        if as_epoch(version.major, shift) >= Epoch::of_generation(Epoch::LAST_GENERATION) {
            let halfway = SanityLimit::HALFWAY.0 << (shift - EPOCH_SHIFT);
            version.major = halfway + version.major % (1 << shift);
        }
        self.sanity_limit.extend_to(as_epoch(version.major, shift));
        record
    }

    fn shift_of(&self, values: &Values, register: Register) -> u32 {
        match values.registers().stream_of(register) {
            None => COUNTER_SHIFT,
            Some(stream) if stream < self.gateways => INCARNATION_SHIFT,
            Some(_) => EPOCH_SHIFT,
        }
    }
}

fn entry_fits(cx: &Context, entry: &Entry) -> bool {
    entry.action().is_none_or(|action| action.actuator.index() < cx.line.actuators.len())
}

/// The counter that is as far along its range as this epoch.
pub(super) fn counter_at(epoch: Epoch) -> u64 {
    epoch.0 << (COUNTER_SHIFT - EPOCH_SHIFT)
}
