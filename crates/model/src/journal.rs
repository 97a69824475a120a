//! What a holder sees of alarms and trips. Its copy makes a record of each change.

use std::sync::Arc;

use crate::{Alarm, Priority};

/// A text is cut here, so that a flood of records stays small.
const LONGEST_TEXT: usize = 1_000;

/// One change of an alarm's state.
#[derive(Clone, Debug, PartialEq)]
pub struct AlarmChange {
    /// By the revision under which it was seen.
    pub wording: Arc<Wording>,
    /// The number of the state that it entered.
    pub state: u8,
    /// The time of its cycle, since 1970, if the holder knew that.
    pub unix_ms: Option<u64>,
    /// That of the point that it watches, if it watches one, and that was good.
    pub value: Option<f32>,
    /// What that value means, where the number says little.
    pub words: Option<String>,
    /// Whether a point that it watches was forced.
    pub is_forced: bool,
    /// Whether the holder only found it so, at the start of an epoch or a revision. That may be no change at all.
    pub is_found: bool,
    /// Whether this is the state of an alarm that has never been raised.
    pub is_at_rest: bool,
    /// The index of an entry of the log that was saved before it. The point plane adds this.
    pub after_entry: Option<u64>,
}

impl AlarmChange {
    /// Whether it needs a record, given the state in its alarm's last one.
    pub fn is_news_after(&self, recorded: Option<u8>) -> bool {
        match recorded {
            _ if !self.is_found => true,
            Some(state) => state != self.state,
            None => !self.is_at_rest,
        }
    }
}

/// What an alarm was called when it changed. A revision may reword or remove it later.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wording {
    /// The alarm's tag.
    pub name: String,
    /// What it told the operator.
    pub text: String,
    /// How urgent it was.
    pub priority: Priority,
    /// That of the point that it watched.
    pub unit: String,
}

impl Wording {
    /// That of an alarm which says this.
    pub fn of(alarm: &Alarm, text: &str, unit: &str) -> Self {
        let text = text[..text.floor_char_boundary(LONGEST_TEXT)].into();
        Self { name: alarm.name.clone(), text, priority: alarm.priority, unit: unit.into() }
    }
}
