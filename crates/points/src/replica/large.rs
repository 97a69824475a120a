//! A batch that does not fit in a datagram goes to each copy only once.
//!
//! It is sent whole when it is first proposed. After that it is only named: in retries, in write-backs
//! and in pulls. Whoever lacks it then asks for it.

use std::collections::VecDeque;

use crate::Version;
use crate::registers::Batch;

/// How many large batches we remember having shown, and name in a pull besides. One that is forgotten
/// is only sent again.
pub(super) const REMEMBERED: usize = 16;

/// The last large batches that were shown, the newest first.
#[derive(Clone, Debug, Default)]
pub(super) struct ShownLarge(VecDeque<Version>);

impl ShownLarge {
    pub fn note(&mut self, batch: &Batch) {
        if batch.is_large() && !self.contains(batch.version) {
            self.0.push_front(batch.version);
            self.0.truncate(REMEMBERED);
        }
    }

    pub fn contains(&self, version: Version) -> bool {
        self.0.contains(&version)
    }

    pub fn versions(&self) -> impl Iterator<Item = Version> {
        self.0.iter().copied()
    }
}
