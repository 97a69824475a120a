//! The `bdSeq` of each connection, by which a host matches a death to its birth.
//!
//! Sparkplug has one count for an edge node. Ours is up to five programs that agree on nothing, so each
//! counts within a range of its own: a host then never takes the last holder's late death for its successor's.

use std::fs;
use std::path::{Path, PathBuf};

use baton_api::AdapterSettings;

/// Of the 256 that there are.
const NUMBERS_EACH: u8 = 51;
/// While copies are being replaced a line may have more than these, and then two share a range.
const RANGES: u8 = 5;
/// In the adapter's state directory. It holds how far into its range the next connection is.
const FILE: &str = "next-birth";

pub struct BirthNumbers {
    first: u8,
    next: u8,
    path: PathBuf,
}

impl BirthNumbers {
    /// An adapter that can keep no count starts at a random place, so that it seldom repeats its last life's number.
    pub fn open(settings: &AdapterSettings, state: &Path) -> Self {
        let earlier = settings.copies.iter().take_while(|&copy| *copy != settings.copy).count();
        let path = state.join(FILE);
        let kept = match fs::read_to_string(&path) {
            Ok(text) => text.parse().ok().filter(|&next| next < NUMBERS_EACH),
            Err(_) => fs::write(&path, "0").ok().map(|()| 0),
        };
        let kept = kept.filter(|next| fs::write(&path, next.to_string()).is_ok());
        let next = kept.unwrap_or_else(|| fastrand::u8(..NUMBERS_EACH));
        Self { first: earlier as u8 % RANGES * NUMBERS_EACH, next, path }
    }

    pub fn take(&mut self) -> u8 {
        let number = self.first + self.next;
        self.next = (self.next + 1) % NUMBERS_EACH;
        // A full disk must not stop the publishing.
        drop(fs::write(&self.path, self.next.to_string()));
        number
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sixth_copy_counts_within_a_range() {
        let (line, opcua, opcua_of_copies, mqtt, history) = Default::default();
        let (copy, copies) = ("f".into(), ["a", "b", "c", "d", "e", "f"].map(String::from).into());
        let settings =
            AdapterSettings { line, copy, copies, opcua, opcua_of_copies, mqtt, history };
        let mut numbers = BirthNumbers::open(&settings, Path::new("/dev/null"));
        assert!((0..100).all(|_| numbers.take() < NUMBERS_EACH));
    }
}
