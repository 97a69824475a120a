//! How far a gateway knows each copy's log to have come, so that an old image of a disk is found out.

use std::time::Duration;

use baton_model::{Copies, CopyId, Epoch, LocalTime, SanityLimit};

use crate::{Landmarks, Position};

/// A busy line's positions move at every scan, so each is saved only this often. An image that was
/// taken this soon before a blackout can pass for the disk itself.
const SAVE_EVERY: Duration = Duration::from_millis(250);

/// Raises each of `ours` to what another node remembers.
pub(crate) fn remember(ours: &mut [Position], theirs: &[Position]) {
    ours.iter_mut().zip(theirs).for_each(|(ours, &theirs)| *ours = theirs.max(*ours));
}

/// What a gateway knows of the copies' logs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KnownPositions {
    /// How far each has come, by whoever's word.
    pub each: Vec<Position>,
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
    saved: Vec<(Position, LocalTime)>,
    /// Whether something other than a position has changed, which is rare and is saved at once.
    has_news: bool,
    landmark_limit: SanityLimit,
}

impl Positions {
    pub fn new(copies: usize) -> Self {
        let known =
            KnownPositions { each: vec![Position::default(); copies], ..KnownPositions::default() };
        Self {
            known,
            saved: vec![Default::default(); copies],
            has_news: false,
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

    pub fn hear(&mut self, positions: &[Position]) {
        remember(&mut self.known.each, positions);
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
    fn each_copys_first_move_is_saved_at_once_and_its_next_waits() {
        let (mut positions, start) = (Positions::new(2), LocalTime::default());
        assert_eq!(positions.poll_save(start), None);
        let at = |each: [u64; 2]| each.map(|index| Position { index, ..Position::default() });
        for moved in [[1, 0], [1, 1]].map(at) {
            positions.hear(&moved);
            assert_eq!(positions.poll_save(start).unwrap().each, moved);
        }
        positions.hear(&at([2, 0]));
        assert_eq!(positions.poll_save(start + SAVE_EVERY / 2), None);
        assert_eq!(positions.poll_save(start + SAVE_EVERY).unwrap().each, at([2, 1]));
    }
}
