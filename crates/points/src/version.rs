//! The fixed order of updates.

use std::fmt;

use baton_model::{BootId, CopyId, Epoch, Rank, Roster, Serial, Setting};
use serde::{Deserialize, Serialize};

/// A majority's writes take counters that are this far apart, which leaves room for 2^40 of them below
/// the [limit of belief](baton_model::SanityLimit). A survivor counts in the gap between two.
pub(crate) const COUNTER_STEP: u64 = 1 << 20;

/// Each kind of number is believed up to so many generations, which are the high bits of an epoch.
pub(crate) const EPOCH_SHIFT: u32 = Epoch::of_generation(1).0.trailing_zeros();

/// Earlier releases kept a token's generation above this many bits of a counter.
pub(crate) const COUNTER_SHIFT: u32 = 44;

/// The epoch that is as far along its range as this number.
pub(crate) fn as_epoch(number: u64, generation_shift: u32) -> Epoch {
    Epoch(number >> (generation_shift - EPOCH_SHIFT))
}

/// The first whole step above a counter.
pub(crate) fn step_after(counter: u64) -> u64 {
    (counter / COUNTER_STEP + 1) * COUNTER_STEP
}

/// An update's place in the order of one point. No part of it comes from a clock.
///
/// Its text has a fixed width, so that versions sort bytewise as they do here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    /// A write's counter, or a stream's era.
    pub(crate) major: u64,
    /// The copy that took a write, or control.
    author: u8,
    /// That copy's boot id, since a restarted copy may reuse a counter; a reply's serial; or a stream's tick.
    minor: u64,
}

impl Version {
    /// The version of a written point's initial value.
    pub const INITIAL: Self = Self { major: 0, author: 0, minor: 0 };

    pub(crate) fn written(counter: u64, copy: CopyId, boot: BootId) -> Self {
        Self { major: counter, author: copy.0, minor: boot.0 }
    }

    /// The copy that took a write. An era's version names none that exists.
    pub(crate) fn writer(self) -> CopyId {
        CopyId(self.author)
    }

    /// Whether a copy took it from a client, and so it is neither control's reply nor an era.
    pub(crate) fn is_a_clients(self, roster: Roster) -> bool {
        self.author < roster.copies
    }

    /// Whether this life of its writer took the write.
    pub(crate) fn is_from(self, life: BootId) -> bool {
        self.minor == life.0
    }

    pub(crate) fn of_reply(rank: Rank, Serial(serial): Serial) -> Self {
        Self { major: rank.counter(), author: Rank::CONTROL, minor: serial }
    }

    /// The least version in a client's setting's place, which does not say in what life its writer took it.
    pub(crate) fn least_of(rank: Rank) -> Self {
        Self { major: rank.counter(), author: rank.author(), minor: 0 }
    }

    /// A written point's value in this version, as control takes it.
    pub fn setting(self, value: f64) -> Setting {
        let rank = Rank::new(self.major, self.author);
        Setting { rank, serial: Serial(if rank.is_reply() { self.minor } else { 0 }), value }
    }

    pub(crate) fn streamed(era: u64, tick: u64) -> Self {
        Self { major: era, author: 0, minor: tick }
    }

    /// The version that records a stream's era. Every copy derives the same one, so any may
    /// propose it.
    pub(crate) fn of_era(era: u64, stream: usize) -> Self {
        Self { major: era, author: u8::MAX, minor: stream as u64 }
    }

    /// A well-mixed hash of this version at one place. Digests are exclusive-ors of these.
    pub(crate) fn hash_at(self, place: u64) -> u64 {
        mix([place, self.major, self.author.into(), self.minor])
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // By hand and in one piece, because `{:016x}` pads digit by digit and every reading has one.
        let mut text = [b'-'; 36];
        write_hex(&mut text[..16], self.major);
        write_hex(&mut text[17..19], self.author.into());
        write_hex(&mut text[20..], self.minor);
        f.write_str(str::from_utf8(&text).expect("it is ASCII"))
    }
}

fn write_hex(digits: &mut [u8], number: u64) {
    for (place, digit) in digits.iter_mut().rev().enumerate() {
        *digit = b"0123456789abcdef"[(number >> (4 * place) & 0xf) as usize];
    }
}

/// Hashes words with SplitMix64's finaliser. Digests cross the network, so unlike the standard
/// library's hasher this must never change.
pub(crate) fn mix(words: impl IntoIterator<Item = u64>) -> u64 {
    words.into_iter().fold(0, |hash: u64, word| {
        let x = (hash ^ word).wrapping_add(0x9e37_79b9_7f4a_7c15);
        let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ (x >> 31)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_sorts_as_versions_do() {
        let versions = [
            Version::INITIAL,
            Version::written(9, CopyId(0), BootId(u64::MAX)),
            Version::written(9, CopyId(4), BootId(9)),
            Version::written(9, CopyId(4), BootId(16)),
            Version::written(10, CopyId(0), BootId(0)),
            Version::written(1 << 60, CopyId(0), BootId(0)),
        ];
        assert_eq!(versions[3].to_string(), "0000000000000009-04-0000000000000010");
        assert!(versions.is_sorted_by(|a, b| a < b && a.to_string() < b.to_string()));
    }
}
