//! What readers and operators see.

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
    /// Readings for a client must then be [kept](Self::keep).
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
            Some(register) => {
                let (version, value) = self.written_value(register);
                if self.may_be_backward(point, version) {
                    return Reading { in_use: Some(value), ..Reading::NONE };
                }
                let is_unsaved = self.survivor.value_of(register).is_some();
                let quality = if is_unsaved { Quality::Unsaved } else { best_written };
                Reading {
                    value: Some(value),
                    version: Some(version),
                    quality,
                    age: Some(written_age),
                    in_use: None,
                }
            }
            None => self.read_streamed(now, point, best_streamed),
        };
        Ok(points.iter().map(read).collect())
    }

    fn read_streamed(&self, now: Now, point: PointId, best: Quality) -> Reading {
        let sample = self.streams.get(now.local, point);
        let sample = sample.filter(|(_, sample)| !self.may_be_backward(point, sample.version));
        let Some((stream, Sample { version, value, age })) = sample else { return Reading::NONE };
        let value = value.is_finite().then_some(value.into());
        let quality = match value {
            None => Quality::Bad,
            // We took it under a token that has since ended, and its era is still not saved.
            Some(_) if !self.may_show(stream, version.major) => Quality::Unsaved,
            Some(_) if age >= self.line.timing.cycle * STALE_CYCLES => Quality::Stale,
            Some(_) => best,
        };
        Reading { value, version: Some(version), quality, age: Some(age), in_use: None }
    }

    pub(super) fn written_value(&self, register: Register) -> (Version, f64) {
        self.survivor.value_of(register).unwrap_or_else(|| self.registers.get(register))
    }

    pub(super) fn check_answering(&self) -> Result<(), Error> {
        let answers = self.answers_for_majority() || self.survivor.is_surviving();
        answers.then_some(()).ok_or(Error::CatchingUp)
    }

    /// How far the points can be trusted, and what this copy waits for.
    pub fn status(&self, now: Now) -> Status {
        Status {
            standing: self.standing,
            surviving: self.survivor.is_surviving(),
            waiting: self.waiting(),
            fetched: self.fetched_points(),
            points: self.line.catalog.len(),
            cut_off: self.is_cut_off(now.local),
            age: self.written_age(now.local),
            peers: self.peers_in_reach().collect(),
            loss: self.log.label.loss(),
            disk_error: self.log.error().map(str::to_owned),
            position: self.log.synced_position() / STEP,
            pending: self.pending.batches().len(),
            unsaved: self.survivor.unsaved_points(),
            actions: self.ledger.len(),
        }
    }
}
