//! How far a gateway knows each copy's log to have come, so that an old image of a disk is found out.

use std::time::Duration;

use baton_model::{Copies, CopyId, Epoch, LocalTime, SanityLimit};

use crate::Landmarks;

/// A busy line's positions move at every scan, so each is saved only this often. An image that was
/// taken this soon before a blackout can pass for the disk itself.
const SAVE_EVERY: Duration = Duration::from_millis(250);

/// Positions have this many more bits than epochs.
const POSITION_SHIFT: u32 = 10;

/// How far a log is believed to have come. A fixed limit would let one lie hide every old disk for good.
#[derive(Clone, Debug)]
pub(crate) struct PositionLimit(SanityLimit);

impl Default for PositionLimit {
    fn default() -> Self {
        Self(SanityLimit::new(Epoch::NONE, LocalTime::default()))
    }
}

impl PositionLimit {
    /// Raises each of `ours` to what another node remembers, if that can be believed.
    pub fn remember(&mut self, now: LocalTime, ours: &mut [u64], theirs: &[u64]) {
        for (ours, &theirs) in ours.iter_mut().zip(theirs) {
            self.0.extend_to(Epoch(*ours >> POSITION_SHIFT));
            if theirs > *ours && self.0.admits(now, Epoch(theirs >> POSITION_SHIFT)) {
                *ours = theirs;
            }
        }
    }
}

/// What a gateway knows of the copies' logs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KnownPositions {
    /// How far each has come, by whoever's word.
    pub each: Vec<u64>,
    /// Those for which it may vouch: it has forgotten nothing that they told it. After the loss of
    /// its disk, a copy is among them again once it has reported while it was caught up.
    pub witnessed: Copies,
    /// What earlier tokens have left in them.
    pub landmarks: Landmarks,
}

#[derive(Clone, Debug)]
pub(crate) struct Positions {
    known: KnownPositions,
    /// What we last gave out to be saved, and when a change of each is next worth a save.
    saved: Vec<(u64, LocalTime)>,
    /// Whether something other than a position has changed, which is rare and is saved at once.
    has_news: bool,
    limit: PositionLimit,
    landmark_limit: SanityLimit,
}

impl Positions {
    pub fn new(copies: usize) -> Self {
        let known = KnownPositions { each: vec![0; copies], ..KnownPositions::default() };
        Self {
            known,
            saved: vec![Default::default(); copies],
            has_news: false,
            limit: PositionLimit::default(),
            landmark_limit: SanityLimit::new(Epoch::NONE, LocalTime::default()),
        }
    }

    pub fn known(&self) -> &KnownPositions {
        &self.known
    }

    /// Takes what our own disk had, which an earlier life believed.
    pub fn recover(&mut self, saved: &KnownPositions) {
        let each = self.known.each.iter_mut().zip(&saved.each);
        each.for_each(|(known, &saved)| *known = saved);
        self.known.landmarks = saved.landmarks;
    }

    pub fn hear(&mut self, now: LocalTime, positions: &[u64]) {
        self.limit.remember(now, &mut self.known.each, positions);
    }

    pub fn hear_landmarks(&mut self, now: LocalTime, theirs: Landmarks) {
        let before = self.known.landmarks;
        self.known.landmarks.hear(now, &mut self.landmark_limit, theirs);
        self.has_news |= self.known.landmarks != before;
    }

    pub fn witness(&mut self, copy: CopyId) {
        self.has_news |= !self.known.witnessed.contains(copy);
        self.known.witnessed.insert(copy);
    }

    /// All of them, if a save is due. One write moves several, and the first must not hold up the next.
    pub fn poll_save(&mut self, now: LocalTime) -> Option<&KnownPositions> {
        let pairs = self.known.each.iter().zip(&mut self.saved);
        let moved: Vec<_> = pairs.filter(|(known, (saved, _))| *known != saved).collect();
        let is_due = moved.iter().any(|(_, (_, due))| now >= *due);
        if !std::mem::take(&mut self.has_news) && !is_due {
            return None;
        }
        moved.into_iter().for_each(|(&known, saved)| *saved = (known, now + SAVE_EVERY));
        Some(&self.known)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_the_highest_position_that_is_believed_a_log_is_still_followed() {
        let (mut positions, start) = (Positions::new(1), LocalTime::default());
        let lie = (1 << 62) - 1;
        [u64::MAX, (1 << 63) - 1, lie].iter().for_each(|&it| positions.hear(start, &[it]));
        assert_eq!(positions.known().each, [lie]);

        // Its copy leaps past the lie, and reports every second.
        let honest = lie + (1 << 49);
        (0..600).for_each(|s| positions.hear(start + Duration::from_secs(s), &[honest + s]));
        assert_eq!(positions.known().each, [honest + 599]);
    }

    #[test]
    fn each_copys_first_move_is_saved_at_once_and_its_next_waits() {
        let (mut positions, start) = (Positions::new(2), LocalTime::default());
        assert_eq!(positions.poll_save(start), None);
        for moved in [[1, 0], [1, 1]] {
            positions.hear(start, &moved);
            assert_eq!(positions.poll_save(start).unwrap().each, moved);
        }
        positions.hear(start, &[2, 0]);
        assert_eq!(positions.poll_save(start + SAVE_EVERY / 2), None);
        assert_eq!(positions.poll_save(start + SAVE_EVERY).unwrap().each, [2, 1]);
    }
}
