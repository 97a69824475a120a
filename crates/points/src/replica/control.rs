//! Written points between us and control: what it is told, what it replies, and when orders were issued.

use baton_model::{Issued, Reply, Stamp, Update};

use super::Replica;
use crate::registers::{Batch, Register};
use crate::{Event, Version};

impl Replica {
    /// Adds to a client's batch when each order in it was issued. That is saved, and shown to
    /// control, together with the order. One that has no stamp is too late from the start.
    pub(super) fn stamp_orders(&self, values: &mut Vec<(Register, f64)>, heard: &[Option<Stamp>]) {
        let stamps = values.iter().filter_map(|&(register, _)| {
            let (stamp_register, gateway) = self.registers.stamp_of(register)?;
            Some((stamp_register, Issued::after((*heard.get(gateway.index())?)?).to_value()))
        });
        values.extend(stamps.collect::<Vec<_>>());
    }

    /// A register's value as control takes it, if control has any use for it.
    pub(super) fn update_of(&self, at: Register, version: Version, value: f64) -> Option<Update> {
        let setting = version.setting(value);
        let issued = |order| Update::Issued(order, setting.rank, Issued::of_value(value));
        let point = self.registers.point_of(at).map(|point| Update::Value(point, setting));
        point.or_else(|| self.registers.order_of(at).map(issued))
    }

    /// A reply brings its own version, so it needs no counter, and to save it twice changes nothing.
    pub(super) fn save_reply(&mut self, Reply { rank, serial, values }: Reply) {
        let batch = match self.check_values(values) {
            Ok(values) => Batch { version: Version::of_reply(rank, serial), values },
            Err(error) => return self.report(Event::SaveRefused(error)),
        };
        if self.check_answering().is_err() || !self.batch_fits(&batch) {
            return;
        }
        match self.survivor.is_surviving() {
            true => self.keep_unsaved(batch, None),
            false if self.has_room_for(&batch) => self.write_back(batch),
            false => {}
        }
    }
}
