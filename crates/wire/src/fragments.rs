//! Putting a message together from its fragments, in bounded memory.

use std::collections::VecDeque;

use crate::session::{Fragment, MAX_FRAGMENT};

/// The most messages of one sender that wait for fragments. One more pushes out the oldest.
const MAX_WAITING: usize = 8;

/// The incomplete messages of one session.
#[derive(Debug, Default)]
pub(crate) struct Reassembly {
    waiting: VecDeque<Incomplete>,
}

#[derive(Debug)]
struct Incomplete {
    message: u64,
    count: u8,
    missing: u8,
    bytes: Vec<u8>,
}

impl Reassembly {
    /// Takes a fragment that has not been seen before, and returns its message if that is complete.
    pub fn add(&mut self, fragment: Fragment, bytes: &[u8]) -> Option<Vec<u8>> {
        let at = self.find_or_begin(fragment);
        let incomplete = &mut self.waiting[at];
        let start = usize::from(fragment.index) * MAX_FRAGMENT;
        incomplete.bytes[start..][..bytes.len()].copy_from_slice(bytes);
        if fragment.is_last() {
            incomplete.bytes.truncate(start + bytes.len());
        }
        incomplete.missing -= 1;
        if incomplete.missing > 0 {
            return None;
        }
        self.waiting.remove(at).map(|complete| complete.bytes)
    }

    fn find_or_begin(&mut self, Fragment { message, count, .. }: Fragment) -> usize {
        let found = self.waiting.iter().position(|w| (w.message, w.count) == (message, count));
        found.unwrap_or_else(|| {
            if self.waiting.len() == MAX_WAITING {
                self.waiting.pop_front();
            }
            let bytes = vec![0; usize::from(count) * MAX_FRAGMENT];
            self.waiting.push_back(Incomplete { message, count, missing: count, bytes });
            self.waiting.len() - 1
        })
    }
}
