//! What readers see.
//!
//! A `value` is given only if it is saved, and only by a life that has caught up. So every later life
//! finds it at a majority before it gives any, and no read goes backward whatever befalls our own disk.
//! A survivor may meet neither condition. What it has goes in other fields, and is no older than what
//! it has shown if its disk is sound, because a value also [waits for our own disk](super::unsynced).

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{Now, PointId, Setting};

use super::context::Context;
use super::state::State;
use super::streams::Streams;
use super::unsynced::Before;
use super::values::Values;
use crate::registers::{Batch, Register};
use crate::stream::Sample;
use crate::{Quality, Reading, Standing};

/// A copy that may have missed a write which was saved this long ago calls its values stale.
pub(super) const STALE_AFTER: Duration = Duration::from_secs(1);

/// A measured or computed value is stale once its source has missed this many cycles.
const STALE_CYCLES: u32 = 10;

/// The parts that a read looks at.
pub(super) struct Reader<'a> {
    pub cx: &'a Context,
    pub values: &'a Values,
    pub streams: &'a Streams,
    /// See [`State::written_age`](super::state::State::written_age).
    pub written_age: Duration,
}

/// What control would be given if this copy became the survivor now. Only written points have a value.
pub(super) fn last_known(cx: &Context, state: &State, points: &[PointId]) -> Vec<Reading> {
    let mut in_doubt = BTreeMap::<_, Vec<_>>::new();
    for Batch { version, values } in state.pending.batches().chain(state.withdrawals.batches()) {
        for &(register, value) in values {
            in_doubt.entry(register).or_default().push(version.setting(value));
        }
    }
    let read = |&point: &PointId| {
        let register = state.values.registers().of_point(point)?;
        let (version, value) = state.values.latest(register);
        let held = in_doubt.get(&register).into_iter().flatten().copied();
        let all = held.chain(state.values.inherited.held(register)).chain([version.setting(value)]);
        let last_known = all.max_by_key(Setting::place).map(|setting| setting.value);
        let reading = Reading { last_known, quality: Quality::Stale, ..Reading::NONE };
        Some(reading.as_used(&cx.line.catalog, point))
    };
    points.iter().map(|point| read(point).unwrap_or(Reading::NONE)).collect()
}

impl Reader<'_> {
    pub fn read(&self, now: Now, points: &[PointId]) -> Vec<Reading> {
        // A survivor is cut off by definition, and hears its gateways as well as ever.
        let best_streamed = match self.cx.is_surviving() {
            true => Quality::Good,
            false => self.best_at(self.cx.peers.level_age(now.local)),
        };
        let read = |&point: &PointId| match self.values.registers().of_point(point) {
            Some(register) => {
                let reading = self.with_in_use(register, self.read_written(now, register));
                reading.as_used(&self.cx.line.catalog, point)
            }
            None => self.read_streamed(now, point, best_streamed),
        };
        points.iter().map(read).collect()
    }

    fn best_at(&self, age: Duration) -> Quality {
        match self.cx.standing {
            _ if age >= STALE_AFTER => Quality::Stale,
            Standing::Serving => Quality::Good,
            _ => Quality::Unconfirmed,
        }
    }

    fn read_written(&self, now: Now, register: Register) -> Reading {
        let (mut age, (mut version, mut value)) =
            (self.written_age, self.values.registers().get(register));
        let mut unsaved = self.values.unsaved().value_of(register).map(|(_, unsaved)| unsaved);
        let saved = if self.cx.is_caught_up() {
            let before = self.values.unsynced.before(register);
            if let Some(before) = before {
                Before { version, value, .. } = before;
                (age, unsaved) =
                    (age.max(now.local - before.current_at), unsaved.or(before.unsaved));
            }
            let quality = if self.cx.is_surviving() {
                Quality::Unconfirmed
            } else if before.is_some() && !self.cx.log.seems_to_work() {
                // The reader has not waited for the newer value, which it may have just saved itself.
                Quality::Stale
            } else {
                self.best_at(age)
            };
            Reading { value: Some(value), version: Some(version), quality, ..Reading::NONE }
        } else {
            Reading { last_known: Some(value), quality: Quality::Stale, ..Reading::NONE }
        };
        let quality = unsaved.map_or(saved.quality, |_| Quality::Unsaved);
        Reading { unsaved, quality, age: Some(age), ..saved }
    }

    /// A survivor may have missed a write that control has from a gateway or a preview, and goes on using.
    fn with_in_use(&self, register: Register, reading: Reading) -> Reading {
        let (version, value) = self.values.latest(register);
        let used = self.values.inherited.shown(register).filter(|_| self.cx.is_surviving());
        match used.filter(|used| used.place() > version.setting(value).place()) {
            None => reading,
            Some(used) if reading.value.is_none() && reading.unsaved.is_none() => {
                Reading { last_known: Some(used.value), ..reading }
            }
            Some(used) => {
                Reading { unsaved: Some(used.value), quality: Quality::Unsaved, ..reading }
            }
        }
    }

    fn read_streamed(&self, now: Now, point: PointId, best: Quality) -> Reading {
        let sample = self.streams.get(now.local, point);
        let Some((stream, Sample { version, value, age, is_hearsay })) = sample else {
            return Reading::NONE;
        };
        let value = value.is_finite().then(|| baton_model::as_shown(value));
        let is_live = age < self.cx.line.timing.cycle * STALE_CYCLES;
        let mut reading = Reading { age: Some(age), ..Reading::NONE };
        let is_saved = self.cx.is_caught_up() && self.values.is_era_saved(stream, version.major);
        let quality = if is_saved && !is_hearsay {
            (reading.value, reading.version) = (value, Some(version));
            if is_live { best } else { Quality::Stale }
        } else if is_live && !is_hearsay {
            reading.unsaved = value;
            Quality::Unsaved
        } else {
            reading.last_known = value;
            Quality::Stale
        };
        Reading { quality: value.map_or(Quality::Bad, |_| quality), ..reading }
    }
}
