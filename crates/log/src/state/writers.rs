//! Through which copies each register was last written. A copy can tell for itself in what order its own clients
//! wrote, but only the log knows what has come through the others.

use baton_model::CopyId;
use serde::{Deserialize, Serialize};

use crate::Register;

/// The table grows by so many registers at a time. To double it would waste as much again.
const GROWTH: usize = 256;

/// By register.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Writers(Vec<Last>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[repr(C, packed)]
struct Last {
    copy: u8,
    index: u64,
    /// That of the last write through any other copy.
    others_index: u64,
}

impl Writers {
    pub fn note(&mut self, register: Register, copy: CopyId, index: u64) {
        let (at, others_index) = (register.0 as usize, self.last_but_through(register, copy));
        if at >= self.0.len() {
            self.0.reserve_exact((at + 1).next_multiple_of(GROWTH) - self.0.len());
            self.0.resize(at + 1, Last::default());
        }
        self.0[at] = Last { copy: copy.0, index, others_index };
    }

    /// The index of the last entry that wrote it and did not come through this copy, or 0.
    pub fn last_but_through(&self, register: Register, copy: CopyId) -> u64 {
        let last = self.0.get(register.0 as usize).copied().unwrap_or_default();
        if last.copy == copy.0 { last.others_index } else { last.index }
    }
}
