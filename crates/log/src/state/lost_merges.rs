//! Survivors' writes that have given way to saved ones.
//!
//! Such a write must never land afterwards, and nor must an earlier one that would have given way with it. But an earlier
//! survivor may have seen the saved write, and its own still replaces that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Register, Version};

/// By register, the highest serial that has given way, and the latest version that any has given way to.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LostMerges(BTreeMap<Register, ((u32, u64), Version)>);

impl LostMerges {
    pub fn note(&mut self, register: Register, serial: (u32, u64), winner: Version) {
        let last = self.0.entry(register).or_default();
        *last = (last.0.max(serial), last.1.max(winner));
    }

    pub fn includes(&self, register: Register, serial: (u32, u64), replaced: Version) -> bool {
        self.0.get(&register).is_some_and(|&(last, winner)| {
            serial <= last && (serial.0 == last.0 || replaced < winner)
        })
    }

    /// The registers at which this write was the last to give way.
    pub fn of(&self, serial: (u32, u64)) -> impl Iterator<Item = Register> {
        self.0.iter().filter(move |it| it.1.0 == serial).map(|it| *it.0)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }
}
