//! Keeping the line away from a machine that is about to go down.
//!
//! A drained node gives its work away once for each order, and is then the last to be given any. If it went on
//! giving it away, a line that only it can drive would change hands for ever.

use baton_model::{GatewayId, Now};

use super::Elector;
use crate::Message;

impl Elector {
    /// Drains this copy until it stops, or ends that. It still votes, and stands if no other copy does.
    pub fn set_drained(&mut self, now: Now, is_drained: bool) {
        self.is_drained = is_drained;
        if let Some(term) = self.role.term()
            && is_drained
        {
            self.give_away(now.local, term.epoch, None);
            self.out.wake_at(now.local);
        }
    }

    /// The same for a paired gateway. The request may be lost, so repeat it until the gateway's reports show it.
    pub fn ask_to_drain(&mut self, gateway: GatewayId, is_drained: bool) {
        self.out.send(gateway, Message::Drain(is_drained));
    }
}
