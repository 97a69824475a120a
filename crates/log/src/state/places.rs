//! Where control puts each value in its register's order.
//!
//! A client's write has the place of its entry. Control's replies and a survivor's writes are in use before they have
//! entries, and keep the places that they had then.

use baton_model::{Rank, Serial};

use super::{Change, State};
use crate::{Position, Register, Version};

/// A value's place in its register's order.
pub type Place = (Rank, Serial);

impl Position {
    /// A survivor's writes count on between the ranks of two entries.
    pub const GAP: u64 = 1 << 16;
    /// Each branch skips so many entries, so as to outrank what it gave up. A reseed is 2^16 branches.
    const LEAP: u64 = 1 << 10;

    /// That of a client's write at this position.
    pub fn rank(self) -> Rank {
        let step = self.index + 1 + self.view.branch() * Self::LEAP;
        Rank::new(step.saturating_mul(Self::GAP), 0)
    }
}

impl State {
    /// That of a declared register's value.
    pub fn place(&self, register: Register) -> Place {
        let rank = match self[register].version {
            Version::INITIAL => Rank::default(),
            version => version.position().unwrap_or_default().rank(),
        };
        self.places.get(&register).copied().unwrap_or((rank, Serial::default()))
    }

    /// Writes a value. It keeps this place, if that is after its predecessor's.
    pub(super) fn write_at(
        &mut self,
        register: Register,
        value: f64,
        place: Place,
        change: &mut Change,
    ) {
        let is_later = place > self.place(register);
        self.write(register, value, change);
        self.places.extend(is_later.then_some((register, place)));
    }
}
