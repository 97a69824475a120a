//! A version for each register or written point, in a quarter of the room. Most differ only in the low bits of their index.

use std::collections::BTreeMap;

use crate::Version;

/// A row of versions.
#[derive(Clone, Debug, Default)]
pub struct Versions {
    /// For each: the place of its stem, and those bits.
    packed: Vec<(u32, u32)>,
    /// Versions without them.
    stems: Vec<Version>,
    places: BTreeMap<Version, u32>,
}

impl Versions {
    /// So many that have never been written.
    pub fn initial(count: usize) -> Self {
        std::iter::repeat_n(Version::INITIAL, count).collect()
    }

    /// The one at this place, which must exist.
    pub fn get(&self, at: usize) -> Version {
        self.unpack(self.packed[at])
    }

    /// Adds one at the end.
    pub fn push(&mut self, version: Version) {
        let packed = self.pack(version);
        self.packed.push(packed);
    }

    /// Replaces the one at this place.
    pub fn set(&mut self, at: usize, version: Version) {
        // At least half of them are then out of use.
        if self.stems.len() > 2 * self.packed.len() {
            *self = self.packed.iter().map(|&it| self.unpack(it)).collect();
        }
        self.packed[at] = self.pack(version);
    }

    fn pack(&mut self, mut stem: Version) -> (u32, u32) {
        let low = stem.2 as u32;
        stem.2 -= u64::from(low);
        if self.stems.last() == Some(&stem) {
            return (self.stems.len() as u32 - 1, low);
        }
        let place = self.places.entry(stem).or_insert_with(|| {
            self.stems.push(stem);
            self.stems.len() as u32 - 1
        });
        (*place, low)
    }

    fn unpack(&self, (place, low): (u32, u32)) -> Version {
        let mut version = self.stems[place as usize];
        version.2 += u64::from(low);
        version
    }
}

impl FromIterator<Version> for Versions {
    fn from_iter<I: IntoIterator<Item = Version>>(versions: I) -> Self {
        let mut all = Self::default();
        all.packed = versions.into_iter().map(|it| all.pack(it)).collect();
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_version_comes_back_whole_and_those_out_of_use_are_forgotten() {
        let (mut packed, mut plain) = (Versions::initial(3), [Version::INITIAL; 3]);
        for step in 0..100_u64 {
            let version = Version(step / 7, step as u8, step.wrapping_mul(u64::MAX / 9), step % 2);
            packed.set(step as usize % 2, version);
            plain[step as usize % 2] = version;
            assert_eq!([0, 1, 2].map(|it| packed.get(it)), plain);
            assert!(packed.stems.len() <= 7);
        }
    }
}
