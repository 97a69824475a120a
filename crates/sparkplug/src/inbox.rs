//! Makes packets of what a broker sends. There is no I/O here.

use anyhow::{Context, Result};
use bytes::{Buf, BytesMut};
use rumqttc::Packet;
use rumqttc::mqttbytes::Error;

/// No command that we understand comes near this. Decoded, one can take many times its size.
const MAX_INCOMING: usize = 64 << 10;
/// The first byte of a message at QoS 0 that was not retained.
const LIVE_PUBLISH: u8 = 0x30;

/// What has arrived, and has yet to be taken.
#[derive(Default)]
pub struct Inbox {
    /// Where the socket's bytes go.
    pub unread: BytesMut,
    /// The topic of our own births. They run to megabytes, so they are counted and not kept.
    pub births_topic: String,
    /// How much of one is still to come.
    to_skip: usize,
}

/// What a broker can send us.
pub enum Incoming {
    /// One of our births has begun to come back.
    Birth,
    /// Anything else.
    Packet(Packet),
}

impl Inbox {
    /// Takes the first packet from what has arrived, once enough of it has.
    pub fn take(&mut self) -> Result<Option<Incoming>> {
        let skipped = self.to_skip.min(self.unread.len());
        self.unread.advance(skipped);
        self.to_skip -= skipped;
        if self.unread.first() == Some(&LIVE_PUBLISH) {
            match heading(&self.unread).context("the broker sent a bad packet")? {
                None => return Ok(None),
                Some((topic, size)) if topic == self.births_topic.as_bytes() => {
                    self.to_skip = size;
                    return Ok(Some(Incoming::Birth));
                }
                Some(_) => {}
            }
        }
        match Packet::read(&mut self.unread, MAX_INCOMING) {
            Err(Error::InsufficientBytes(_)) => Ok(None),
            packet => Ok(Some(Incoming::Packet(packet.context("the broker sent a bad packet")?))),
        }
    }
}

/// The topic and the whole size of the message that `bytes` begin with, once its topic has arrived.
fn heading(bytes: &[u8]) -> Result<Option<(&[u8], usize)>, Error> {
    let Some(last) = bytes[1..].iter().take(4).position(|byte| byte & 0x80 == 0) else {
        return if bytes.len() > 4 { Err(Error::MalformedRemainingLength) } else { Ok(None) };
    };
    let (head, body) = bytes.split_at(last + 2);
    let length = head[1..].iter().rfold(0, |sum, byte| sum << 7 | usize::from(byte & 0x7f));
    let Some((&size, rest)) = body.split_first_chunk() else { return Ok(None) };
    let size = usize::from(u16::from_be_bytes(size));
    if size + 2 > length {
        return Err(Error::MalformedPacket);
    }
    Ok(rest.get(..size).map(|topic| (topic, head.len() + length)))
}

#[cfg(test)]
mod tests {
    use rumqttc::{Publish, QoS};

    use super::*;

    #[test]
    fn a_birth_is_counted_once_and_skipped_however_it_is_split() {
        let mut stream = BytesMut::new();
        for (topic, size) in [("birth", 200_000), ("command", 3), ("birth", 0)] {
            Publish::new(topic, QoS::AtMostOnce, vec![0x30; size]).write(&mut stream).unwrap();
        }
        for size in [1, 7, 1_000_000] {
            let mut inbox = Inbox { births_topic: "birth".into(), ..Inbox::default() };
            let mut are_births = Vec::new();
            for part in stream.chunks(size) {
                inbox.unread.extend_from_slice(part);
                while let Some(incoming) = inbox.take().unwrap() {
                    are_births.push(matches!(incoming, Incoming::Birth));
                }
            }
            assert_eq!(are_births, [true, false, true]);
        }
    }
}
