//! The fixed order of updates.

use std::fmt;
use std::str::FromStr;

use baton_model::{BootId, CopyId, Rank, RevisionId, Serial, Setting};
use serde::{Deserialize, Serialize};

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

    pub(crate) const LAST: Self = Self { major: u64::MAX, author: u8::MAX, minor: u64::MAX };

    /// What readers are told of an initial value, which each revision may change. Every write is later.
    pub(crate) fn initial_in(revision: RevisionId) -> Self {
        Self { minor: revision.number.saturating_sub(1).into(), ..Self::INITIAL }
    }

    pub(crate) fn written(counter: u64, copy: CopyId, boot: BootId) -> Self {
        Self { major: counter, author: copy.0, minor: boot.0 }
    }

    /// A conditional write's. It comes before every plain write with its counter, but for one boot id in 65,536.
    pub(crate) fn conditional(counter: u64, ballot: Self) -> Self {
        Self { major: counter, author: 0, minor: ballot.hash_at(0) >> u16::BITS }
    }

    pub(crate) fn is_conditional(self) -> bool {
        self.author == 0 && self.minor.leading_zeros() >= u16::BITS
    }

    /// The copy that took a write. An era's version names none that exists.
    pub(crate) fn writer(self) -> CopyId {
        CopyId(self.author)
    }

    pub(crate) fn of_reply(rank: Rank, Serial(serial): Serial) -> Self {
        Self { major: rank.counter(), author: Rank::CONTROL, minor: serial }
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

impl FromStr for Version {
    type Err = NotAVersion;

    fn from_str(text: &str) -> Result<Self, NotAVersion> {
        let number = |at| u64::from_str_radix(text.get(at)?, 16).ok();
        let version = || {
            Some(Self {
                major: number(0..16)?,
                author: number(17..19)? as u8,
                minor: number(20..36)?,
            })
        };
        version().filter(|version| version.to_string() == text).ok_or(NotAVersion)
    }
}

/// A text is not one that a read has given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that is not a version; give one exactly as a read or a write gave it")]
pub struct NotAVersion;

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
