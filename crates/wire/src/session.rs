//! Sealing and opening datagrams under the keys that two running processes have agreed.
//!
//! ```text
//! | version 1 | sender 1 | count 1 | index 1 | session 2 | flags, counter 6 | ciphertext | tag 16 |
//! ```
//!
//! The header is authenticated but not encrypted. The counter is the nonce, and the fragments of a
//! message take consecutive counters, so a message needs no id of its own. The four bits before the counter
//! say whether the sender wants spares, and then its [`Flags`].
//! A probe has a count that no message has, and no bytes but padding.

use std::borrow::Cow;

use baton_model::{CopyId, GatewayId, Network, NodeId};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

use crate::fragments::{Fragment, Reassembly};
use crate::probes::Probe;
use crate::replay::ReplayWindow;
use crate::{Dropped, MAX_DATAGRAM, PROTOCOL_VERSION, Port, spares};

const HEADER: usize = 12;
const TAG: usize = 16;
const WANTS_SPARES: u64 = 1 << 47;
const WANTS_BOTH: u64 = 1 << 46;
const IS_QUIET: u64 = 1 << 45;
const IS_ALONE: u64 = 1 << 44;
const COUNTER: u64 = IS_ALONE - 1;
/// In place of the count.
const PROBE: u8 = u8::MAX;
const GATEWAY_BIT: u8 = 0x80;

/// The bytes of a message that one datagram carries.
pub const MAX_FRAGMENT: usize = MAX_DATAGRAM - HEADER - TAG;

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
pub fn claimed_sender(datagram: &[u8]) -> Result<NodeId, Dropped> {
    match *datagram {
        _ if !(HEADER + TAG..=MAX_DATAGRAM).contains(&datagram.len()) => Err(Dropped::Malformed),
        [PROTOCOL_VERSION, sender @ ..GATEWAY_BIT, ..] => Ok(CopyId(sender).into()),
        [PROTOCOL_VERSION, sender, ..] => Ok(GatewayId(sender & !GATEWAY_BIT).into()),
        _ => Err(Dropped::OtherVersion),
    }
}

/// Sorts one sender's datagrams as it claims to have sealed them.
pub fn claimed_order(datagram: &[u8]) -> u64 {
    datagram.get(..HEADER).map_or(0, |header| flags_and_counter(header) & COUNTER)
}

/// What a header says besides the datagram's place.
#[derive(Clone, Copy)]
pub(crate) struct Flags {
    pub port: Port,
    /// Whether it goes on one network alone.
    pub is_alone: bool,
    /// Whether the sender has lately missed something, so that the networks must not take turns.
    pub wants_both: bool,
}

impl Flags {
    /// As a datagram claims them.
    pub fn of(datagram: &[u8]) -> Self {
        let bits = flags_and_counter(datagram);
        let port = if bits & IS_QUIET == 0 { Port::Main } else { Port::Quiet };
        Self { port, is_alone: bits & IS_ALONE != 0, wants_both: bits & WANTS_BOTH != 0 }
    }

    fn bits(self) -> u64 {
        let bit = |bit, is_set| if is_set { bit } else { 0 };
        bit(IS_QUIET, self.port == Port::Quiet)
            | bit(IS_ALONE, self.is_alone)
            | bit(WANTS_BOTH, self.wants_both)
    }
}

/// An authentic datagram that its network had not brought before.
pub(crate) enum Opened<'a> {
    /// The other network was quicker.
    Twin,
    /// It completes no message.
    Fragment,
    Probe(Probe),
    /// It completes this one.
    Message(Cow<'a, [u8]>),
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
    reassembly: Reassembly<Vec<u8>>,
    /// Whether the peer last said that it wants them.
    sends_spares: bool,
}

impl Session {
    pub fn new(sending: SessionKey, receiving: SessionKey) -> Self {
        let (windows, reassembly) = Default::default();
        Self { sending, next_counter: 0, receiving, windows, reassembly, sends_spares: true }
    }

    /// The datagrams that carry `message`.
    pub fn seal(
        &mut self,
        sender: NodeId,
        flags: Flags,
        message: &[u8],
    ) -> impl Iterator<Item = Vec<u8>> {
        let count = Fragment::count_for(message.len());
        let fragments = spares::cut(message, self.sends_spares).into_iter().zip(0..);
        fragments
            .map(move |(bytes, index)| self.seal_fragment(sender, flags, [count, index], &bytes))
    }

    pub fn seal_probe(&mut self, sender: NodeId, flags: Flags, probe: Probe) -> Vec<u8> {
        let padding = if probe.is_full { &[0; MAX_FRAGMENT][..] } else { &[] };
        self.seal_fragment(sender, flags, [PROBE, probe.is_answer.into()], padding)
    }

    fn seal_fragment(
        &mut self,
        sender: NodeId,
        flags: Flags,
        place: [u8; 2],
        bytes: &[u8],
    ) -> Vec<u8> {
        let counter = self.next_counter;
        assert!(counter < COUNTER, "five years at 100,000 datagrams a second");
        self.next_counter += 1;

        let mut datagram = Vec::with_capacity(HEADER + bytes.len() + TAG);
        datagram.extend([preamble(sender), place, self.sending.name].as_flattened());
        let wish = if self.reassembly.wants_spares() { WANTS_SPARES } else { 0 };
        datagram.extend(&(wish | flags.bits() | counter).to_be_bytes()[2..]);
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
        let bits = flags_and_counter(header);
        let (counter, count, index) = (bits & COUNTER, header[2], header[3]);
        let fragment = Fragment { message: counter.wrapping_sub(index.into()), index, count };
        if count != PROBE && (counter < index.into() || !fragment.could_have(body.len() - TAG)) {
            return Err(Dropped::Malformed);
        }
        if !self.is_named_in(header) {
            return Err(Dropped::OtherSession);
        }
        let opened = self.receiving.key.open_in_place(nonce(counter), Aad::from(header), body);
        let bytes = opened.map_err(|_| Dropped::Unauthentic)?;
        if !self.windows[network.index()].admit(counter) {
            return Err(Dropped::Replayed);
        }
        if !self.windows[network.other().index()].is_new(counter) {
            return Ok(Opened::Twin);
        }
        self.sends_spares = bits & WANTS_SPARES != 0;
        if count == PROBE {
            let is_full = bytes.len() == MAX_FRAGMENT;
            return Ok(Opened::Probe(Probe { is_answer: index > 0, is_full }));
        }
        let message = match count {
            1 => Some(Cow::Borrowed(bytes)),
            _ => self.reassembly.add(fragment, bytes.to_vec()).map(|all| spares::join(all).into()),
        };
        Ok(message.map_or(Opened::Fragment, Opened::Message))
    }
}

fn flags_and_counter(header: &[u8]) -> u64 {
    header[6..HEADER].iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte))
}

fn nonce(counter: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use baton_model::CopyId;

    use super::*;

    const FLAGS: Flags = Flags { port: Port::Main, is_alone: false, wants_both: false };

    /// A peer that has the key can seal any fragment at all.
    #[test]
    fn fragments_of_any_number_and_length_crash_nobody_and_make_no_message_that_is_too_long() {
        let session =
            || Session::new(SessionKey::new([0; 2], [1; 32]), SessionKey::new([0; 2], [1; 32]));
        let (mut liar, mut honest, mut rng) = (session(), session(), fastrand::Rng::with_seed(0));
        let (most, mut with_spares) = (Fragment::count_for(crate::MAX_MESSAGE), 0);
        for _ in 0..300 {
            let count = rng.choice([0, 1, 2, 3, 4, 9, most, most + 1, u8::MAX]).unwrap();
            for index in 0..=count.saturating_add(count / 2) {
                let length =
                    if rng.u8(..10) == 0 { rng.usize(..=MAX_FRAGMENT) } else { MAX_FRAGMENT };
                let bytes = vec![rng.u8(..3); length];
                let mut datagram =
                    liar.seal_fragment(CopyId(0).into(), FLAGS, [count, index], &bytes);
                if let Ok(Opened::Message(message)) = honest.open(Network::First, &mut datagram) {
                    assert!(message.len() <= usize::from(most) * MAX_FRAGMENT);
                    with_spares += usize::from(index >= count);
                }
            }
        }
        assert!(with_spares > 20, "only {with_spares} messages were made up with spares");
    }
}
