//! What the log keeps of a write that halts something, or could lift a halt. A snapshot has only each register's last
//! value, and control must miss no halt by that.

use std::collections::BTreeMap;

use baton_model::{CopyId, Epoch, Setting, Writer};
use serde::{Deserialize, Serialize};

use super::State;
use crate::{Position, Register};

/// Of each register, the last halts of so many different values are kept.
const MOST_VALUES: usize = 8;

/// Oldest first.
pub(super) type LastHalts = BTreeMap<Register, Vec<(Position, f64)>>;

/// What a write has to do with halts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Halting {
    /// The registers whose values are halts that the next write could hide.
    pub fleeting: Vec<Register>,
    /// Those whose values could lift a halt.
    pub lifting: Vec<Register>,
    more: More,
}

/// Older disks have optional witnesses here, whose tag is 0 or 1.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum More {
    Nothing,
    Witnesses(Witnesses),
    Operands(Vec<Register>),
}

/// By these an earlier release ordered a write beside an unsaved stop. Nothing goes by them.
pub(super) type Witnesses = (Vec<(CopyId, Epoch, u64)>, u32);

impl Halting {
    /// That of a write with these fleeting and lifting registers.
    pub fn new(fleeting: Vec<Register>, lifting: Vec<Register>) -> Self {
        Self { fleeting, lifting, more: More::Nothing }
    }

    /// The same, for a write with orders that [go by](State::values_at_orders) these registers.
    #[must_use]
    pub fn with_operands(self, registers: Vec<Register>) -> Self {
        if registers.is_empty() { self } else { Self { more: More::Operands(registers), ..self } }
    }

    pub(crate) fn operands(&self) -> &[Register] {
        match &self.more {
            More::Operands(registers) => registers,
            More::Nothing | More::Witnesses(_) => &[],
        }
    }
}

impl State {
    /// A register's last [fleeting](Halting::fleeting) halts, oldest first, if it has had any.
    pub fn last_halts(&self, register: Register) -> Option<Vec<Setting>> {
        let halts = self.annex.halts.get(&register)?.iter();
        Some(
            halts
                .map(|&(at, value)| Setting::new(value, at.into(), Writer::Client(None)))
                .collect(),
        )
    }

    /// The entry at this position has just written its values.
    pub(super) fn note_halting(&mut self, halting: &Halting, position: Position) {
        for &register in &halting.fleeting {
            self.note_halt(register, self.at(register).value, position);
        }
    }

    pub(super) fn note_halt(&mut self, register: Register, value: f64, position: Position) {
        let halts = self.annex.halts.entry(register).or_default();
        halts.retain(|it| it.1 != value);
        halts.push((position, value));
        halts.drain(..halts.len().saturating_sub(MOST_VALUES));
    }
}
