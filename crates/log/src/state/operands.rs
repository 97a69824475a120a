//! What some registers held when an order was saved that goes by them, as a batch's start goes by its amounts. A snapshot
//! has only each register's last value, and so has a thread that has stalled. Control must not lose an order by that.

use std::collections::BTreeMap;

use baton_model::{Issued, MOST_AT_ORDERS, OverrideId, Setting, ValueAtOrder, Writer};
use serde::{Deserialize, Serialize};

use super::State;
use crate::{Position, Register};

/// An order lapses within seconds. After so many milliseconds, the next one takes its place.
const KEPT_MS: u64 = 60_000;

/// Oldest first.
pub(super) type Operands = BTreeMap<Register, Vec<Operand>>;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Operand {
    order: Position,
    time: u64,
    last_write: Option<LastWrite>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct LastWrite {
    value: f64,
    position: Position,
    origin: OverrideId,
    issued: Option<Issued>,
}

impl From<Setting> for LastWrite {
    fn from(setting: Setting) -> Self {
        let Setting { value, position, origin, .. } = setting;
        Self { value, position: position.into(), origin, issued: setting.issued() }
    }
}

impl From<LastWrite> for Setting {
    fn from(LastWrite { value, position, origin, issued }: LastWrite) -> Self {
        Self { origin, ..Self::new(value, position.into(), Writer::Client(issued)) }
    }
}

impl State {
    /// What a register held at each of the last orders that go by it, oldest first, if any has.
    pub fn values_at_orders(&self, register: Register) -> Option<Vec<ValueAtOrder>> {
        let kept = self.annex.operands.get(&register)?.iter().map(|operand| ValueAtOrder {
            order: operand.order.into(),
            last_write: operand.last_write.map(Setting::from),
        });
        Some(kept.collect())
    }

    /// The entry at this position has just written its values.
    pub(super) fn note_operands(&mut self, registers: &[Register], order: Position) {
        let time = self.time;
        for &register in registers {
            let last_write = self.setting(register).map(LastWrite::from);
            let kept = self.annex.operands.entry(register).or_default();
            kept.retain(|operand| time.saturating_sub(operand.time) < KEPT_MS);
            kept.push(Operand { order, time, last_write });
            kept.drain(..kept.len().saturating_sub(MOST_AT_ORDERS));
        }
    }
}
