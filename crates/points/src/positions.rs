//! How far a gateway knows each copy's log to have come, so that an old image of a disk is found out.

use std::time::Duration;

use baton_model::LocalTime;

use crate::message::remember;

/// A busy line's positions move at every scan, so each is saved only this often. An image that was
/// taken this soon before a blackout can pass for the disk itself.
const SAVE_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone, Debug)]
pub(crate) struct Positions {
    known: Vec<u64>,
    /// What we last gave out to be saved, and when a change of each is next worth a save.
    saved: Vec<(u64, LocalTime)>,
}

impl Positions {
    pub fn new(copies: usize) -> Self {
        Self { known: vec![0; copies], saved: vec![Default::default(); copies] }
    }

    pub fn known(&self) -> &[u64] {
        &self.known
    }

    pub fn hear(&mut self, positions: &[u64]) {
        remember(&mut self.known, positions);
    }

    /// All of them, if a save is due. One write moves several, and the first must not hold up the next.
    pub fn poll_save(&mut self, now: LocalTime) -> Option<&[u64]> {
        let pairs = self.known.iter().zip(&mut self.saved);
        let moved: Vec<_> = pairs.filter(|(known, (saved, _))| *known != saved).collect();
        if !moved.iter().any(|(_, (_, due))| now >= *due) {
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
        for moved in [[1, 0], [1, 1]] {
            positions.hear(&moved);
            assert_eq!(positions.poll_save(start), Some(&moved[..]));
        }
        positions.hear(&[2, 0]);
        assert_eq!(positions.poll_save(start + SAVE_EVERY / 2), None);
        assert_eq!(positions.poll_save(start + SAVE_EVERY), Some(&[2, 1][..]));
    }
}
