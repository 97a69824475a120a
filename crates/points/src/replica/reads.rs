//! What readers see.
//!
//! A `value` is given only if it is saved, and only by a life that has caught up. So every later life
//! finds it at a majority before it gives any, and no read goes backward whatever befalls our own disk.
//! A survivor may meet neither condition. What it has goes in other fields, and is no older than what
//! it has shown if its disk is sound, because a value also [waits for our own disk](super::shown).
//!
//! See `journal/decisions/only-saved-values.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_log::{Cell, Version};
use baton_model::{LocalTime, Now, OverrideId, PointId};

use super::Replica;
use crate::stream::Sample;
use crate::{Error, Quality, Reading, Standing};

/// A copy that may have missed a write which was saved this long ago calls its values stale.
pub(super) const STALE_AFTER: Duration = Duration::from_secs(1);

/// A measured or computed value is stale once its source has missed this many cycles.
const STALE_CYCLES: u32 = 10;

const ABOVE_ERAS: u64 = u64::MAX << 32;

impl Replica {
    /// Reads points, all at one moment. An id that the catalog lacks has no value.
    pub fn read(&self, now: Now, points: &[PointId]) -> Result<Vec<Reading>, Error> {
        let Self { cx, freshness, .. } = self;
        self.opening.check_answering(cx)?;
        let best_streamed = self.best_streamed(now);
        let current_at = freshness.current_at(cx);
        let doubt = freshness.in_doubt_since().filter(|&since| since < current_at);
        let doubt = doubt.map(|since| (since, self.in_doubt()));
        let read = |&point: &PointId| match self.shown.get(point) {
            Some(cell) => {
                let doubt = doubt.as_ref().filter(|it| it.1.contains(&point));
                self.read_written(now.local, point, cell, doubt.map_or(current_at, |it| it.0))
                    .as_used(&cx.line.catalog, point)
            }
            None => self.read_streamed(now, point, best_streamed),
        };
        Ok(points.iter().map(read).collect())
    }

    /// Whether a measured or computed point is live here, though a copy that is cut off calls it stale.
    pub fn hears(&self, now: Now, point: PointId) -> bool {
        self.shown.get(point).is_none()
            && self.read_streamed(now, point, Quality::Good).quality == Quality::Good
    }

    /// What this copy would drive on as a survivor. It answers in every state, and vouches for nothing.
    pub fn last_known(&self, points: &[PointId]) -> Vec<Reading> {
        let uncommitted = self.cx.uncommitted();
        let read = |&point: &PointId| {
            self.shown.get(point)?;
            let later = self.unsaved(point).or(uncommitted.get(&point).map(|it| it.value));
            let in_use = self.overrides.in_use(point);
            let last_known = later.or(Some(self.cx.cell(point).value));
            Some(
                Reading { last_known, in_use, quality: Quality::Stale, ..Reading::NONE }
                    .as_used(&self.cx.line.catalog, point),
            )
        };
        points.iter().map(|point| read(point).unwrap_or(Reading::NONE)).collect()
    }

    /// Whether readers may lack a write that was saved over a second ago.
    pub(super) fn is_stale(&self, now: LocalTime) -> bool {
        let current_at = self.freshness.current_at(&self.cx);
        now - self.shown.oldest().unwrap_or(current_at).min(current_at) >= STALE_AFTER
    }

    fn in_doubt(&self) -> BTreeSet<PointId> {
        let values = self
            .cx
            .log
            .uncommitted()
            .flat_map(|(_, request)| request.operation.written().unwrap_or_default());
        values.filter_map(|it| self.cx.registers.point(it.0)).collect()
    }

    fn unsaved(&self, point: PointId) -> Option<f64> {
        if let Some(unsaved) = self.overrides.unsaved(point) {
            return Some(unsaved.value);
        }
        // What has just been saved is not shown as that until our disk has it, and must not vanish meanwhile.
        self.shown.withheld_since(point)?;
        let saved = self.cx.setting(point);
        (self.cx.is_surviving() || saved.origin != OverrideId::default()).then_some(saved.value)
    }

    fn best_at(&self, age: Duration) -> Quality {
        match self.cx.standing {
            _ if age >= STALE_AFTER => Quality::Stale,
            Standing::Serving => Quality::Good,
            _ => Quality::Unconfirmed,
        }
    }

    fn read_written(
        &self,
        now: LocalTime,
        point: PointId,
        Cell { version, value }: Cell,
        current_at: LocalTime,
    ) -> Reading {
        let withheld = self.shown.withheld_since(point);
        let (age, mut unsaved) =
            (now - withheld.unwrap_or(current_at).min(current_at), self.unsaved(point));
        let saved = if self.cx.is_caught_up() {
            let quality = if self.cx.is_surviving() {
                Quality::Unconfirmed
            } else if withheld.is_some() && !self.disk.seems_to_work(now) {
                // The reader has not waited for the newer value, which it may have just saved itself.
                Quality::Stale
            } else {
                self.best_at(age)
            };
            Reading { value: Some(value), version: Some(version), quality, ..Reading::NONE }
        } else if self.overrides.unsaved(point).is_some_and(|it| !it.is_override) {
            // No survivor has written it: it is the last that the line is known to have had.
            unsaved = None;
            Reading { last_known: self.unsaved(point), quality: Quality::Stale, ..Reading::NONE }
        } else {
            Reading { last_known: Some(value), quality: Quality::Stale, ..Reading::NONE }
        };
        let in_use = self.overrides.in_use(point);
        let quality = unsaved.or(in_use).map_or(saved.quality, |_| Quality::Unsaved);
        Reading { unsaved, in_use, quality, age: Some(age), ..saved }
    }

    /// A survivor is cut off by definition, and hears its gateways as well as ever.
    pub(super) fn best_streamed(&self, now: Now) -> Quality {
        match self.cx.is_surviving() {
            true => Quality::Good,
            false => self.best_at(now.local - self.freshness.level_at(&self.cx)),
        }
    }

    /// Whether a sample of this era and age is saved, and whether it is live.
    pub(super) fn judge_sample(&self, stream: usize, era: u64, age: Duration) -> (bool, bool) {
        let is_saved = self.cx.is_caught_up() && self.eras.is_era_saved(stream, era);
        (is_saved, age < self.cx.line.timing.cycle * STALE_CYCLES)
    }

    /// A stream's versions are its own, and a revision may move a point to another stream. So once the line has had
    /// one, its number comes first, above any era.
    fn across_revisions(&self, version @ Version(era, _, tick, _): Version) -> Version {
        let line = &self.cx.line;
        match line.revision.is_applied() {
            true => Version(ABOVE_ERAS.saturating_add(line.revision.number), 0, era, tick),
            false => version,
        }
    }

    fn read_streamed(&self, now: Now, point: PointId, best: Quality) -> Reading {
        let sample = self.streams.get(now.local, point);
        let Some((stream, Sample { version, value, age, is_hearsay })) = sample else {
            return Reading::NONE;
        };
        let value = value.is_finite().then(|| baton_model::as_shown(value));
        let (is_saved, is_live) = self.judge_sample(stream, version.0, age);
        let mut reading = Reading { age: Some(age), ..Reading::NONE };
        let quality = if is_saved && !is_hearsay {
            (reading.value, reading.version) = (value, Some(self.across_revisions(version)));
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
