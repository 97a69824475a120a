//! Views, and places in the log. None of them comes from a clock.

use std::fmt;

use baton_model::{CopyId, bounded};
use serde::{Deserialize, Serialize};

/// One leader's term. From the top, its bits are the number of the last reseed, a count of the branches
/// since, a round, and the leader. The first two are its [branch](Self::branch).
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct View(#[serde(deserialize_with = "bounded::count")] pub u64);

impl View {
    const LEADER_BITS: u32 = 3;
    const BRANCH_SHIFT: u32 = 28;
    const RESEED_SHIFT: u32 = baton_model::LogPosition::RESEED_SHIFT;

    /// No reseed can have a higher number.
    pub const LAST_RESEED: u32 = (1 << (62 - Self::RESEED_SHIFT)) - 1;

    /// A view of the next round, which no other copy can draw.
    pub(crate) fn next_for(self, copy: CopyId) -> Self {
        Self((self.round() + 1) << Self::LEADER_BITS | u64::from(copy.0))
    }

    /// What is above every view from before this reseed, and below every one after it.
    pub(crate) fn of_reseed(number: u32) -> Self {
        Self(u64::from(number) << Self::RESEED_SHIFT)
    }

    /// What is above every view of this branch, and below every one of the next.
    pub(crate) fn next_branch(self) -> Self {
        Self((self.branch() + 1) << Self::BRANCH_SHIFT)
    }

    /// It rises with each election that could not be sure of every committed entry. So what was committed on a lower
    /// branch may have been given up, and counts for nothing here.
    pub fn branch(self) -> u64 {
        self.0 >> Self::BRANCH_SHIFT
    }

    /// The number of the last reseed before it.
    pub fn reseed(self) -> u32 {
        (self.0 >> Self::RESEED_SHIFT) as u32
    }

    /// The only copy that can lead it.
    pub fn leader(self) -> CopyId {
        CopyId((self.0 % (1 << Self::LEADER_BITS)) as u8)
    }

    fn round(self) -> u64 {
        self.0 >> Self::LEADER_BITS
    }
}

/// The round and the leader, as in `2b`. Any reseed and later branch go before, as in `r1.p1.2b`.
impl fmt::Display for View {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.reseed() > 0 {
            write!(f, "r{}.", self.reseed())?;
        }
        if let later @ 1.. = self.branch() - Self::of_reseed(self.reseed()).branch() {
            write!(f, "p{later}.")?;
        }
        match self.round() % (1 << (Self::BRANCH_SHIFT - Self::LEADER_BITS)) {
            0 => write!(f, "0"),
            round => write!(f, "{round}{}", char::from(b'a' + self.leader().0)),
        }
    }
}

/// An entry's place: the view that appended it, and how many entries there are up to it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// The view that appended it.
    pub view: View,
    /// The first entry has 1.
    #[serde(deserialize_with = "bounded::count")]
    pub index: u64,
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.index, self.view)
    }
}

/// A position, and a checksum of every entry up to it. Two logs that share a mark share all that precedes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mark {
    /// Where it is.
    pub position: Position,
    #[serde(with = "postcard::fixint::le")]
    pub(crate) checksum: u32,
}

impl Mark {
    /// That of its position.
    pub fn index(self) -> u64 {
        self.position.index
    }
}

/// A value's place in its register's order. Its text sorts as it does.
///
/// The last part is zero, and is left out of the text, unless [a survivor wrote the value](Self::of_survivor), or nobody did.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Version(pub u64, pub u8, pub u64, pub u64);

impl Version {
    /// That of a register that was never written.
    pub const INITIAL: Self = Self(0, 0, 0, 0);

    /// Versions from before the log began with a counter, and none was ever as high as this.
    const ABOVE_COUNTERS: u64 = 1 << 62;

    /// In a survivor's version, the token's number lies above so many bits of count.
    const COUNT_BITS: u32 = 40;

    /// That of whatever the entry at this position writes.
    pub fn of(position: Position) -> Self {
        Self(Self::ABOVE_COUNTERS.saturating_add(position.view.0), 0, position.index, 0)
    }

    /// That of a register that was never written, once its meaning has changed in this [edit](baton_model::Renewal::edit).
    pub(crate) fn unwritten(edit: u32) -> Self {
        Self(0, 0, 0, edit.into())
    }

    /// Whether it is that of a value which somebody has written.
    pub fn is_written(self) -> bool {
        self > Self::unwritten(u32::MAX)
    }

    /// That of a survivor's write with this serial. It lies between the entry of `after` and the next.
    pub fn of_survivor(after: Self, (token, count): (u32, u64)) -> Self {
        Self(after.0, after.1, after.2, u64::from(token) << Self::COUNT_BITS | count)
    }

    /// The serial of a survivor's write, or else zeros.
    pub fn serial(self) -> (u32, u64) {
        ((self.3 >> Self::COUNT_BITS) as u32, self.3 % (1 << Self::COUNT_BITS))
    }

    /// The version that has just this text.
    pub fn parse(text: &str) -> Option<Self> {
        let mut numbers = text.split('-').map(|it| u64::from_str_radix(it, 16).ok());
        let mut next = || numbers.next().unwrap_or(Some(0));
        let version = Self(next()?, next()? as u8, next()?, next()?);
        (version.to_string() == text).then_some(version)
    }

    /// That of the entry which wrote it, or which a survivor's follows, unless it is from before the log.
    pub fn position(self) -> Option<Position> {
        Some(Position { view: View(self.0.checked_sub(Self::ABOVE_COUNTERS)?), index: self.2 })
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // By hand and in one piece, because `{:016x}` pads digit by digit and every reading has one.
        let mut text = [b'-'; 53];
        write_hex(&mut text[..16], self.0);
        write_hex(&mut text[17..19], self.1.into());
        write_hex(&mut text[20..36], self.2);
        write_hex(&mut text[37..], self.3);
        let length = if self.3 == 0 { 36 } else { text.len() };
        f.write_str(str::from_utf8(&text[..length]).expect("it is ASCII"))
    }
}

fn write_hex(digits: &mut [u8], number: u64) {
    for (place, digit) in digits.iter_mut().rev().enumerate() {
        *digit = b"0123456789abcdef"[(number >> (4 * place) & 0xf) as usize];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn versions_sort_as_text_above_those_from_before_the_log() {
        let first = View::default().next_for(CopyId(2));
        let reseeded = View::of_reseed(1).next_for(CopyId(0));
        let of = |view, index| Version::of(Position { view, index });
        let versions = [
            Version::INITIAL,
            Version((1 << 62) - 1, 4, u64::MAX, 0),
            of(first, 9),
            Version::of_survivor(of(first, 9), (1, 20)),
            Version::of_survivor(of(first, 9), (2, 1)),
            of(first, 10),
            of(first, 16),
            of(first.next_for(CopyId(0)), 17),
            of(reseeded, 3),
        ];
        assert_eq!(versions[2].to_string(), "400000000000000a-00-0000000000000009");
        assert!(versions.is_sorted_by(|a, b| a < b && a.to_string() < b.to_string()));
        assert_eq!(versions.map(|it| Version::parse(&it.to_string())), versions.map(Some));
    }
}
