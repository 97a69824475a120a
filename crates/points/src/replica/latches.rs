//! Writes that control asks for, such as latches. It asks once, so we try until they are saved.

use std::collections::BTreeMap;

use baton_model::PointId;

use super::tickets::Asker;
use super::{Replica, TICK};
use crate::registers::Register;
use crate::{Event, MAX_BATCH, Ticket, Version};

#[derive(Clone, Debug, Default)]
pub(super) struct Latches {
    /// Each value, and the version that its point showed when control asked.
    owed: BTreeMap<Register, (f64, Version)>,
    writing: Option<Ticket>,
}

impl Replica {
    pub(super) fn take_control_write(&mut self, values: Vec<(PointId, f64)>) {
        let values = match self.check_values(values) {
            Ok(values) => values,
            Err(error) => return self.report(Event::SaveRefused(error)),
        };
        for (register, value) in values {
            self.latches.owed.insert(register, (value, self.written_value(register).0));
        }
        self.write_owed();
    }

    /// Tries again, but not before we have caught up with what was written meanwhile.
    pub(super) fn tick_latches(&mut self) {
        let is_writing = self.latches.writing.is_some_and(|ticket| self.tickets.is_open(ticket));
        if !self.latches.owed.is_empty()
            && !is_writing
            && (self.survivor.is_surviving() || self.written_age(self.now.local) <= 2 * TICK)
        {
            self.write_owed();
        }
    }

    /// Once a point has a new version it is owed nothing: either that is our write, or somebody has
    /// written it since, and a late latch must not undo an operator's reset.
    fn write_owed(&mut self) {
        let mut owed = std::mem::take(&mut self.latches.owed);
        owed.retain(|&register, &mut (_, version)| self.written_value(register).0 == version);
        let values: Vec<_> =
            owed.iter().take(MAX_BATCH).map(|(&register, &(value, _))| (register, value)).collect();
        self.latches.owed = owed;
        if !values.is_empty() && (self.is_caught_up() || self.survivor.is_surviving()) {
            self.latches.writing = self.begin_write(values, Asker::Control).ok();
        }
    }
}
