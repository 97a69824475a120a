//! What has come of an unconfirmed gateway's writes to one output.
//!
//! An output may be slow, noisy or stuck, and a reset or a hand may move it. Only a writer undoes one write after another.

use std::time::Duration;

use baton_model::Deadline;
use baton_os::clock::{moment, since};

/// In percent: a write shows within the first, and is undone beyond the second. Noise does not span the gap.
const SHOWN_WITHIN: f32 = 2.0;
const UNDONE_BEYOND: f32 = 5.0;
const UNDONE_BY_A_WRITER: u32 = 4;
/// It doubles with each write, since a slow read-back can hide a successor.
const FIRST_PAUSE_CYCLES: u32 = 5;

pub struct Tries {
    pub value: f32,
    /// The writes since it last left a lasting rest, and how many of them were undone.
    made: u32,
    undone: u32,
    last_at: Deadline,
    is_last_undone: bool,
    /// Since when it has been read at that value, and for how long.
    shown: Option<(Deadline, Duration)>,
}

impl Tries {
    pub fn new(value: f32) -> Self {
        Self { value, made: 0, undone: 0, last_at: moment(), is_last_undone: false, shown: None }
    }

    pub fn note_written(&mut self, hold: Duration) {
        self.shown.take_if(|(_, lasted)| *lasted < hold);
        (self.made, self.last_at, self.is_last_undone) = (self.made + 1, moment(), false);
    }

    /// It was read at this `distance` from the value. A writer leaves it there for a `hold`
    /// only if it is a slow loop, and that then takes as long again to undo the write.
    pub fn note_read(&mut self, distance: f32, hold: Duration) {
        if distance <= SHOWN_WITHIN {
            let (began, lasted) = self.shown.get_or_insert_with(|| (moment(), Duration::ZERO));
            *lasted = since(*began);
        } else if let Some((began, lasted)) = self.shown.take_if(|_| distance > UNDONE_BEYOND) {
            self.undone += u32::from(!std::mem::replace(&mut self.is_last_undone, true));
            if lasted >= hold && since(began) < lasted + hold {
                (self.made, self.undone) = (0, 0);
            }
        }
    }

    /// Its device may have lost power, which undoes a write too.
    pub fn excuse(&mut self) {
        (self.made, self.undone, self.shown) = (self.made.min(1), 0, None);
    }

    pub fn is_another_due(&self, cycle: Duration) -> bool {
        let cycles = |doubled| FIRST_PAUSE_CYCLES.saturating_mul(2u32.saturating_pow(doubled));
        self.made.checked_sub(1).is_none_or(|it| since(self.last_at) >= cycle * cycles(it))
    }

    pub fn show_a_writer(&self) -> bool {
        self.undone >= UNDONE_BY_A_WRITER
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_lasting_rest_a_creep_shows_a_writer_and_a_jump_does_not() {
        let hold = Duration::from_secs(20);
        for (leaving, is_a_writer) in [(hold, true), (Duration::ZERO, false)] {
            let mut tries = Tries::new(0.0);
            for _ in 0..UNDONE_BY_A_WRITER {
                tries.note_written(hold);
                tries.shown = Some((moment().earlier_by(hold + leaving), hold));
                tries.note_read(6.0, hold);
            }
            assert_eq!(tries.show_a_writer(), is_a_writer);
        }
    }
}
