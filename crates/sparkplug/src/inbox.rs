//! Makes packets of what a broker sends. There is no I/O here.

use anyhow::{Context, Result};
use bytes::BytesMut;
use rumqttc::Packet;
use rumqttc::mqttbytes::Error;

/// No command that we understand comes near this. Decoded, one can take many times its size.
const MAX_INCOMING: usize = 64 << 10;

/// Takes the first packet from what has arrived, once it is whole.
pub fn take(unread: &mut BytesMut) -> Result<Option<Packet>> {
    match Packet::read(unread, MAX_INCOMING) {
        Err(Error::InsufficientBytes(_)) => Ok(None),
        packet => packet.map(Some).context("the broker sent a bad packet"),
    }
}
