//! What a broker sends to the Sparkplug adapter, and what a host sends through it.

use baton_sparkplug::edge_node::asks_for_rebirth;
use baton_sparkplug::inbox::{Inbox, Incoming};
use rumqttc::Packet;

/// The case is a stream of packets, which arrives in two parts. It is also tried as one payload.
pub fn run(bytes: &[u8]) {
    asks_for_rebirth(bytes);
    let mut inbox = Inbox::default();
    for part in bytes.chunks(bytes.len() / 2 + 1) {
        inbox.unread.extend_from_slice(part);
        loop {
            match inbox.take() {
                Ok(Some(Incoming::Packet(Packet::Publish(command)))) => {
                    _ = asks_for_rebirth(&command.payload)
                }
                Ok(Some(_)) => {}
                Ok(None) => break,
                Err(_) => return,
            }
        }
    }
}
