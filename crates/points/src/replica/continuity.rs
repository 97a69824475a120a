//! Reads never go backward, even at a survivor that has restarted and has nobody to catch up from.
//!
//! Such a copy has only its own disk, so a reading is given out only once it is *kept* there. Most
//! are kept before they are shown. The rest were saved without us, and are worth a sync of their own
//! only when somebody reads them.
//!
//! If the disk is known to have lost data, nothing says what we showed before. But all of that came
//! before our token, so we give out what is ordered after the token and nothing else.

use baton_model::{Epoch, LocalTime, PointId, PointKind};

use super::Replica;
use super::survivor::counter_after;
use crate::Version;
use crate::log::SaveNumber;
use crate::publisher::incarnation_of_token;
use crate::registers::Register;

/// What some readings wait for before they may be given out.
#[derive(Clone, Copy, Debug)]
pub struct Keeping(SaveNumber);

#[derive(Clone, Debug)]
pub(super) struct Continuity {
    /// For each register, the latest version that we hold, and the save that puts it on our disk.
    held: Vec<(Version, SaveNumber)>,
    /// The latest save that a reader waits for.
    pub awaited: SaveNumber,
    /// The first token of this life.
    token: Option<Epoch>,
    /// When we last answered as a survivor, out of touch, or not at all.
    doubted_at: LocalTime,
    /// The save that last took the mark off our disk.
    unmarked_by: SaveNumber,
}

impl Continuity {
    pub fn new(registers: usize) -> Self {
        let held = vec![(Version::INITIAL, SaveNumber::default()); registers];
        let none = SaveNumber::default();
        Self {
            held,
            awaited: none,
            token: None,
            doubted_at: LocalTime::default(),
            unmarked_by: none,
        }
    }

    pub fn note(&mut self, register: Register, version: Version, save: SaveNumber) {
        let held = &mut self.held[register.0 as usize];
        if version > held.0 {
            *held = (version, save);
        }
    }
}

impl Replica {
    /// Begins to put on our disk what was just [read](Self::read) of these points. Give the readings
    /// to a client only once they [are kept](Self::is_kept), which they usually are at once.
    pub fn keep(&mut self, points: &[PointId]) -> Keeping {
        if self.answers_for_majority() {
            self.put_loss_behind();
        }
        let written = points.iter().filter_map(|&point| self.registers.of_point(point));
        let eras = (0..self.streams.len()).map(|stream| self.registers.of_stream(stream));
        let saves = written.chain(eras).map(|register| self.continuity.held[register.0 as usize].1);
        let save = saves.fold(self.continuity.unmarked_by, SaveNumber::max);
        self.log.hasten(save);
        self.continuity.awaited = self.continuity.awaited.max(save);
        Keeping(save)
    }

    /// Whether readings may be given out. A disk that fails or hangs is not waited for, because it
    /// must not blind the operator.
    pub fn is_kept(&self, Keeping(save): Keeping) -> bool {
        self.log.has_synced(save) || self.log.is_ailing()
    }

    pub(super) fn note_token(&mut self, epoch: Epoch) {
        self.continuity.token.get_or_insert(epoch);
    }

    /// A loss is put behind us by our first answer for the majority, or else by time in touch with one.
    /// That time lets a start end, which it cannot while we are cut off, and one token follow another.
    pub(super) fn tick_continuity(&mut self) {
        if !self.answers_for_majority() || !self.is_in_touch(self.now.local) {
            self.continuity.doubted_at = self.now.local;
        } else if self.now.local - self.continuity.doubted_at >= self.line.timing.lease * 2 {
            self.put_loss_behind();
        }
    }

    /// Between two tokens a mended copy is no survivor, but without a majority it must not go back.
    pub(super) fn answers_for_majority(&self) -> bool {
        let may_be_between_tokens = self.has_lost_data() && self.continuity.token.is_some();
        self.is_caught_up()
            && !self.survivor.is_surviving()
            && (!may_be_between_tokens || self.is_in_touch(self.now.local))
    }

    /// Catching up does not bring back what was unsaved, so a mended disk counts too.
    fn has_lost_data(&self) -> bool {
        self.log.label.mark.is_some()
    }

    fn put_loss_behind(&mut self) {
        if self.log.label.mark.take().is_some() {
            self.log.touch();
            self.continuity.unmarked_by = self.log.barrier();
        }
    }

    /// Whether an earlier life of ours may have shown something later than this version of a point.
    pub(super) fn may_be_backward(&self, point: PointId, version: Version) -> bool {
        self.token_since_loss().is_some_and(|token| {
            let first = match self.line.catalog.kind(point) {
                PointKind::Written => counter_after(token),
                PointKind::Measured(_) => incarnation_of_token(token),
                PointKind::Computed => token.0,
            };
            version.major < first
        })
    }

    /// The least incarnation whose sensors we may give out. Gateways are asked to move above it.
    pub(super) fn least_incarnation(&self) -> u64 {
        self.token_since_loss().map_or(0, incarnation_of_token)
    }

    fn token_since_loss(&self) -> Option<Epoch> {
        self.continuity.token.filter(|_| self.has_lost_data() && !self.answers_for_majority())
    }
}
