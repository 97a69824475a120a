//! The numbers that a gateway writes to a heartbeat register, which no device gives by itself.
//!
//! They are a fixed, scrambled sequence. None is 0, and the lowest bit alternates, for a device that watches only that.
//! See journal/decisions/a-signed-heartbeat.md.

use std::hash::{BuildHasher, RandomState};

/// A place in the sequence has 15 bits.
const PLACES: u16 = 0x7fff;
/// Each is odd, and comes with its inverse.
const FACTORS: [(u16, u16); 2] = [(0x2c1b, 0x4e13), (0x5a6d, 0x3f65)];

/// A place in the sequence.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Beat(u16);

impl Beat {
    /// Two gateways that began at one place could take each other's numbers for their own.
    pub fn any() -> Self {
        Self(RandomState::new().hash_one(()) as u16 & PLACES)
    }

    /// Gives `None` for a number that is not in the sequence, as half are not.
    pub fn of(word: u16) -> Option<Self> {
        let mut place = word >> 1;
        for (_, inverse) in FACTORS.into_iter().rev() {
            place = fold(place).wrapping_mul(inverse) & PLACES;
        }
        Some(Self(place)).filter(|beat| beat.word() == word)
    }

    /// The next place.
    #[must_use]
    pub fn next(self) -> Self {
        Self((self.0 + 1) & PLACES)
    }

    /// What is written. Place 0 alone scrambles to 0, and its lowest bit is set.
    pub fn word(self) -> u16 {
        let mut scrambled = self.0;
        for (factor, _) in FACTORS {
            scrambled = fold(scrambled.wrapping_mul(factor) & PLACES);
        }
        scrambled << 1 | !self.0 & 1
    }

    /// How many steps lead here from an `earlier` place.
    pub fn steps_since(self, earlier: Self) -> u16 {
        self.0.wrapping_sub(earlier.0) & PLACES
    }
}

/// Mixes the high bits into the low. It is its own inverse.
fn fold(place: u16) -> u16 {
    place ^ place >> 8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_number_names_its_place_is_never_0_and_differs_from_the_last_in_its_lowest_bit() {
        for beat in (0..=PLACES).map(Beat) {
            assert_eq!(Beat::of(beat.word()), Some(beat));
            assert_eq!((beat.word() ^ beat.next().word()) & 1, 1);
        }
        assert_eq!(Beat::of(0), None);
    }

    /// A gateway must know its successor, which may run a later release.
    #[test]
    fn the_sequence_is_fixed() {
        assert_eq!([0, 1, 2, 3].map(|place| Beat(place).word()), [1, 21124, 42249, 29718]);
    }
}
