//! What readers and operators see.
//!
//! A `value` is given only if it is saved, and only by a life that has caught up. So every later life
//! finds it at a majority before it gives any, and no read goes backward whatever befalls our own disk.
//! A survivor may meet neither condition. What it has goes in other fields, which promise nothing.

use std::time::Duration;

use baton_model::{Now, PointId};

use super::Replica;
use super::peers::OUT_OF_REACH;
use crate::record::STEP;
use crate::registers::Register;
use crate::stream::Sample;
use crate::{Error, Quality, Reading, Standing, Status, Version};

/// A measured or computed value is stale once its source has missed this many cycles.
const STALE_CYCLES: u32 = 10;

impl Replica {
    /// Reads points, all at one moment. An id that the catalog lacks has no value.
    pub fn read(&self, now: Now, points: &[PointId]) -> Result<Vec<Reading>, Error> {
        self.check_answering()?;
        let (written_age, is_surviving) =
            (self.written_age(now.local), self.survivor.is_surviving());
        // A survivor is cut off by definition, and hears its gateways as well as ever.
        let (best_written, best_streamed) = match self.standing {
            _ if is_surviving => (Quality::Unconfirmed, Quality::Good),
            _ if written_age >= OUT_OF_REACH => (Quality::Stale, Quality::Stale),
            Standing::Serving => (Quality::Good, Quality::Good),
            _ => (Quality::Unconfirmed, Quality::Unconfirmed),
        };
        let read = |&point: &PointId| match self.registers.of_point(point) {
            Some(register) => self.with_in_use(
                point,
                register,
                self.read_written(register, written_age, best_written),
            ),
            None => self.read_streamed(now, point, best_streamed),
        };
        Ok(points.iter().map(read).collect())
    }

    fn read_written(&self, register: Register, age: Duration, best: Quality) -> Reading {
        let (version, value) = self.registers.get(register);
        let saved = if self.is_caught_up() {
            Reading { value: Some(value), version: Some(version), quality: best, ..Reading::NONE }
        } else {
            Reading { last_known: Some(value), quality: Quality::Stale, ..Reading::NONE }
        };
        let unsaved = self.survivor.value_of(register).map(|(_, unsaved)| unsaved);
        let quality = unsaved.map_or(saved.quality, |_| Quality::Unsaved);
        Reading { unsaved, quality, age: Some(age), ..saved }
    }

    /// A survivor may have missed a write that control has, and goes on using.
    fn with_in_use(&self, point: PointId, register: Register, reading: Reading) -> Reading {
        let (version, value) = self.written_value(register);
        let used = self.survivor.in_use.get(&point);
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
        let value = value.is_finite().then_some(value.into());
        let is_live = age < self.line.timing.cycle * STALE_CYCLES;
        let mut reading = Reading { age: Some(age), ..Reading::NONE };
        let is_saved = self.is_caught_up() && self.is_era_saved(stream, version.major);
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

    pub(super) fn written_value(&self, register: Register) -> (Version, f64) {
        self.survivor.value_of(register).unwrap_or_else(|| self.registers.get(register))
    }

    pub(super) fn check_answering(&self) -> Result<(), Error> {
        let answers = self.public_standing() > Standing::CatchingUp || self.survivor.is_surviving();
        answers.then_some(()).ok_or(Error::CatchingUp)
    }

    /// How far the points can be trusted, and what this copy waits for.
    pub fn status(&self, now: Now) -> Status {
        Status {
            standing: self.public_standing(),
            surviving: self.survivor.is_surviving(),
            waiting: self.waiting(),
            fetched: self.fetched_points(),
            points: self.line.catalog.len(),
            cut_off: self.is_cut_off(now.local),
            age: self.written_age(now.local),
            peers: self.peers_in_reach().map(|(peer, _)| self.public_standing_of(peer)).collect(),
            loss: self.log.label.loss(),
            disk_error: self.log.error().map(str::to_owned),
            position: self.log.synced_position() / STEP,
            pending: self.pending.batches().len(),
            unsaved: self.survivor.unsaved_points(),
            actions: self.ledger.len(),
        }
    }
}
