//! A link gives way to the next revision's.

use super::Link;
use crate::modbus::connection::Connection;
use crate::modbus::revision::Heir;

impl Link {
    pub(super) fn give_way(self, old_connection: Connection, heir: Heir) -> (Self, Connection) {
        let oldest = self.oldest_readings().and_then(|(at, _)| self.asked_at[at]);
        let Heir { link, mut connection, places } = heir;
        let Self {
            device, timing, mailbox, mut knowledge, refusals, fallbacks, dosed, unread, ..
        } = link;
        knowledge.inherit(self.knowledge, &places);
        if !connection.inherit(old_connection) {
            knowledge.doubt();
        }
        // An address that was refused may be the very thing that has been put right.
        let has_the_same_map = device.has_the_map_of(&self.device);
        // Nothing that was ordered by a map which was never confirmed outlasts it.
        let is_confirmed = self.mailbox.orders().warrant.was_confirmed();
        let mut pair = self.pair.renumbered(&places);
        if !has_the_same_map {
            (pair.is_new, pair.written_in) = (true, None);
        }
        let link = Self {
            refusals: if has_the_same_map { self.refusals } else { refusals },
            owed: places.keys(self.owed.into_iter().filter(|_| is_confirmed)),
            watch: self.watch.filter(|_| is_confirmed).map(|it| it.renumbered(&places)),
            asked_at: vec![oldest; mailbox.inputs.len()],
            device,
            timing,
            mailbox,
            knowledge,
            fallbacks,
            dosed,
            unread,
            pair,
            ..self
        };
        (link, connection)
    }
}
