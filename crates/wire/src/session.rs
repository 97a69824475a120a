//! Sealing and opening datagrams under the keys that two running processes have agreed.
//!
//! ```text
//! | version 1 | sender 1 | count 1 | index 1 | session 2 | counter 6 | ciphertext | tag 16 |
//! ```
//!
//! The header is authenticated but not encrypted. The counter is the nonce, and the fragments of a
//! message take consecutive counters, so a message needs no id of its own.

use std::borrow::Cow;

use baton_model::{CopyId, GatewayId, Network, NodeId};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

use crate::fragments::Reassembly;
use crate::replay::ReplayWindow;
use crate::{Dropped, MAX_DATAGRAM, MAX_MESSAGE, PROTOCOL_VERSION};

const HEADER: usize = 12;
const TAG: usize = 16;
const COUNTER_BITS: u32 = 48;
const GATEWAY_BIT: u8 = 0x80;

/// The bytes of a message that one datagram carries.
pub(crate) const MAX_FRAGMENT: usize = MAX_DATAGRAM - HEADER - TAG;

/// The two bytes that begin every datagram from `sender`.
pub(crate) fn preamble(sender: NodeId) -> [u8; 2] {
    let (kind, position) = match sender {
        NodeId::Copy(copy) => (0, copy.0),
        NodeId::Gateway(gateway) => (GATEWAY_BIT, gateway.0),
    };
    assert!(position < GATEWAY_BIT, "a line has at most {GATEWAY_BIT} nodes of a kind");
    [PROTOCOL_VERSION, kind | position]
}

/// Who a datagram claims to be from.
pub(crate) fn claimed_sender(datagram: &[u8]) -> Result<NodeId, Dropped> {
    match *datagram {
        _ if !(HEADER + TAG..=MAX_DATAGRAM).contains(&datagram.len()) => Err(Dropped::Malformed),
        [PROTOCOL_VERSION, sender @ ..GATEWAY_BIT, ..] => Ok(CopyId(sender).into()),
        [PROTOCOL_VERSION, sender, ..] => Ok(GatewayId(sender & !GATEWAY_BIT).into()),
        _ => Err(Dropped::OtherVersion),
    }
}

/// An authentic datagram that its network had not brought before.
pub(crate) enum Opened<'a> {
    /// The other network was quicker.
    Twin,
    /// It completes no message.
    Fragment,
    /// It completes this one.
    Message(Cow<'a, [u8]>),
}

/// The place of a datagram in its message.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fragment {
    /// The counter of the message's first fragment.
    pub message: u64,
    pub index: u8,
    pub count: u8,
}

impl Fragment {
    pub fn is_last(self) -> bool {
        self.index + 1 == self.count
    }

    fn parse(header: &[u8], length: usize) -> Option<Self> {
        let (count, index) = (header[2], header[3]);
        let fragment = Self { message: counter(header).checked_sub(index.into())?, index, count };
        let fits = index < count && usize::from(count) <= MAX_MESSAGE.div_ceil(MAX_FRAGMENT);
        (fits && (fragment.is_last() || length == MAX_FRAGMENT)).then_some(fragment)
    }
}

/// One direction's key, and the short name by which datagrams refer to it.
pub(crate) struct SessionKey {
    name: [u8; 2],
    key: LessSafeKey,
}

impl SessionKey {
    pub fn new(name: [u8; 2], key: [u8; 32]) -> Self {
        let key = UnboundKey::new(&CHACHA20_POLY1305, &key).expect("ChaCha20 takes 32 bytes");
        Self { name, key: LessSafeKey::new(key) }
    }
}

/// Both directions between two processes. Its keys must never have been used before.
pub(crate) struct Session {
    sending: SessionKey,
    next_counter: u64,
    receiving: SessionKey,
    /// One for each network, so that a twin is not taken for a replay.
    windows: [ReplayWindow; 2],
    reassembly: Reassembly,
}

impl Session {
    pub fn new(sending: SessionKey, receiving: SessionKey) -> Self {
        let (windows, reassembly) = Default::default();
        Self { sending, next_counter: 0, receiving, windows, reassembly }
    }

    /// The datagrams that carry `message`.
    pub fn seal(&mut self, sender: NodeId, message: &[u8]) -> impl Iterator<Item = Vec<u8>> {
        assert!(message.len() <= MAX_MESSAGE);
        let count = message.len().div_ceil(MAX_FRAGMENT).max(1) as u8;
        let mut fragments = message.chunks(MAX_FRAGMENT);
        (0..count).map(move |index| {
            self.seal_fragment(sender, [count, index], fragments.next().unwrap_or_default())
        })
    }

    fn seal_fragment(&mut self, sender: NodeId, place: [u8; 2], bytes: &[u8]) -> Vec<u8> {
        let counter = self.next_counter;
        assert!(counter < 1 << COUNTER_BITS, "nine years at a million datagrams a second");
        self.next_counter += 1;

        let mut datagram = Vec::with_capacity(HEADER + bytes.len() + TAG);
        datagram.extend([preamble(sender), place, self.sending.name].as_flattened());
        datagram.extend(&counter.to_be_bytes()[2..]);
        datagram.extend(bytes);
        let (header, body) = datagram.split_at_mut(HEADER);
        let key = &self.sending.key;
        let tag = key.seal_in_place_separate_tag(nonce(counter), Aad::from(header), body);
        datagram.extend(tag.expect("a fragment is far below the cipher's limit").as_ref());
        datagram
    }

    /// Whether a datagram bears this session's short name.
    pub fn is_named_in(&self, datagram: &[u8]) -> bool {
        datagram[4..6] == self.receiving.name
    }

    /// Opens a datagram in place.
    pub fn open<'a>(
        &mut self,
        network: Network,
        datagram: &'a mut [u8],
    ) -> Result<Opened<'a>, Dropped> {
        let (header, body) = datagram.split_at_mut(HEADER);
        let fragment = Fragment::parse(header, body.len() - TAG).ok_or(Dropped::Malformed)?;
        if !self.is_named_in(header) {
            return Err(Dropped::OtherSession);
        }
        let counter = counter(header);
        let opened = self.receiving.key.open_in_place(nonce(counter), Aad::from(header), body);
        let bytes = opened.map_err(|_| Dropped::Unauthentic)?;
        if !self.windows[network.index()].admit(counter) {
            return Err(Dropped::Replayed);
        }
        if !self.windows[network.other().index()].is_new(counter) {
            return Ok(Opened::Twin);
        }
        let message = match fragment.count {
            1 => Some(Cow::Borrowed(bytes)),
            _ => self.reassembly.add(fragment, bytes).map(Cow::Owned),
        };
        Ok(message.map_or(Opened::Fragment, Opened::Message))
    }
}

fn counter(header: &[u8]) -> u64 {
    header[6..HEADER].iter().fold(0, |counter, &byte| counter << 8 | u64::from(byte))
}

fn nonce(counter: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}
