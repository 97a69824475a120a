//! An acknowledgement must not cover a later raising of its alarm.
//!
//! Control takes it back itself. But if that could not be saved, and control has lost its state since, only the
//! raising's record is left to show it.

use std::collections::BTreeMap;

use baton_log::{LONGEST_WAIT, Operation};
use baton_model::{AlarmChange, Now};

use super::Replica;
use super::context::Context;
use crate::Effect;
use crate::registers::Purpose;

impl Replica {
    /// Takes the alarms whose last change on record is a raising: by tag, the entry that was
    /// [saved before](AlarmChange::after_entry) it. It begins to take back each acknowledgement from before that.
    pub fn handle_raisings(&mut self, now: Now, raisings: &BTreeMap<String, u64>) {
        self.take_input(now);
        let cx = &mut self.cx;
        let (mut values, mut conditions) = (Vec::new(), Vec::new());
        for alarm in &cx.line.alarms {
            let Some(&raised_after) = raisings.get(&alarm.name) else { continue };
            let saved =
                [alarm.active, alarm.acknowledged, alarm.shelve].map(|it| cx.cell(it).value);
            if saved == [1.0, 1.0, 0.0]
                && cx.setting(alarm.acknowledged).position.index <= raised_after
                && let Some(register) = cx.registers.of(Purpose::Point(alarm.acknowledged))
            {
                values.push((register, 0.0));
                conditions.push((register, cx.as_read(alarm.acknowledged).version));
            }
        }
        if !values.is_empty() {
            let write = Operation::Write { values, conditions };
            _ = cx.log.submit(now, write.into(), now.local + LONGEST_WAIT);
        }
    }
}

/// Passes on what our driver has seen, with its place beside the log.
pub(super) fn pass_on(cx: &mut Context, mut changes: Vec<AlarmChange>) {
    let committed = cx.log.status().committed.index;
    for change in &mut changes {
        change.after_entry = Some(committed);
    }
    cx.effects.push(Effect::Alarms(changes));
}
