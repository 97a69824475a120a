//! One client's secure channel: its tokens, and the order of its chunks (6.7.2.4 and 6.7.4).

use std::time::{Duration, Instant};

use opcua::core::ResponseMessage;
use opcua::crypto::random;
use opcua::types::{
    ChannelSecurityToken, DateTime, MessageSecurityMode, OpenSecureChannelResponse, ResponseHeader,
    SecurityTokenRequestType, StatusCode,
};

use super::chunk::{self, Assembly, Fields, Hello, Message};
use super::symmetric::Keys;
use super::{Opening, Peer, Result, messages, require};

/// A client that renewed more often would keep us at RSA.
const SHORTEST_LIFETIME_MS: u32 = 1000;
const LONGEST_LIFETIME_MS: u32 = 3_600_000;
/// For a client that has said hello to open its channel.
const TIME_TO_OPEN: Duration = Duration::from_secs(30);
/// Sequence numbers may wrap from within this of the top to within this of zero.
const WRAP: u32 = 1024;
/// Of every policy that we take.
const NONCE_BYTES: usize = 32;

/// The server's end of a channel.
pub struct Channel {
    id: u32,
    hello: Hello,
    peer: Option<Peer>,
    /// The token that the client last used, and a newer one that it has yet to.
    in_use: Option<Token>,
    renewed: Option<Token>,
    deadline: Instant,
    sent: u32,
    received: Option<u32>,
    assembly: Assembly,
}

struct Token {
    id: u32,
    keys: Option<Keys>,
    expires: Instant,
}

impl Channel {
    /// A channel that waits to be opened.
    pub fn new(id: u32, hello: Hello, now: Instant) -> Self {
        Self {
            id,
            hello,
            peer: None,
            in_use: None,
            renewed: None,
            deadline: now + TIME_TO_OPEN,
            sent: 0,
            received: None,
            assembly: Assembly::default(),
        }
    }

    /// Who is at the other end, if the channel is encrypted.
    pub fn peer(&self) -> Option<&Peer> {
        self.peer.as_ref()
    }

    /// When it ends, unless it is renewed.
    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    /// The bytes of the request that has yet to end.
    pub fn unfinished(&self) -> usize {
        self.assembly.unfinished()
    }

    /// Issues a token, and gives the answer for [`Identity::seal`](super::Identity::seal).
    pub fn handle_opening(&mut self, now: Instant, opening: Opening) -> Result<Vec<u8>> {
        self.check(&opening)?;
        let Opening { peer, sequence, request_id, request, .. } = opening;
        self.count(sequence)?;
        let lifetime_ms = match request.requested_lifetime {
            0 => LONGEST_LIFETIME_MS,
            asked => asked.clamp(SHORTEST_LIFETIME_MS, LONGEST_LIFETIME_MS),
        };
        let (lifetime, nonce) =
            (Duration::from_millis(lifetime_ms.into()), random::byte_string(NONCE_BYTES));
        let derive =
            |peer: &Peer| Keys::derive(peer.policy, nonce.as_ref(), request.client_nonce.as_ref());
        let id = self.renewed.iter().chain(&self.in_use).next().map_or(1, |t| t.id.wrapping_add(1));
        let token = Token { id, keys: peer.as_ref().map(derive), expires: now + lifetime };
        // A client that renews has taken up the token before, even if it has sent nothing under it.
        self.in_use = self.renewed.replace(token).or(self.in_use.take());
        // The standard gives a late client another quarter of the lifetime.
        (self.peer, self.deadline) = (peer, now + lifetime * 5 / 4);
        let response = ResponseMessage::from(OpenSecureChannelResponse {
            response_header: ResponseHeader::new_good(&request.request_header),
            server_protocol_version: 0,
            security_token: ChannelSecurityToken {
                channel_id: self.id,
                token_id: id,
                created_at: DateTime::now(),
                revised_lifetime: lifetime_ms,
            },
            server_nonce: self.peer.as_ref().map(|_| nonce).unwrap_or_default(),
        });
        let numbers = [self.next_sequence(), request_id].map(u32::to_le_bytes);
        Ok([numbers.as_flattened(), &messages::encode(&response)?].concat())
    }

    /// Takes any other chunk, and gives the request that it completes.
    pub fn handle_chunk(&mut self, chunk: &[u8]) -> Result<Option<Message>> {
        let mut fields = Fields::after_header(chunk)?;
        let (channel, id) = (fields.number()?, fields.number()?);
        require(channel == self.id, StatusCode::BadTcpSecureChannelUnknown)?;
        self.in_use = self.renewed.take_if(|token| token.id == id).or(self.in_use.take());
        let token = self.in_use.as_ref().filter(|token| token.id == id);
        let token = token.ok_or(StatusCode::BadSecureChannelTokenUnknown)?;
        let plain = token.keys.as_ref().map(|keys| keys.open(chunk)).transpose()?;
        let mut fields = plain.as_deref().map_or(fields, Fields);
        self.count(fields.number()?)?;
        self.assembly.add(&chunk[..4], fields)
    }

    /// The chunks of a response, under the old token until the client leaves it or it expires.
    pub fn send(&mut self, now: Instant, response: &Message) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        for (kind, piece) in self.hello.cut(&response.body) {
            let sequence = self.next_sequence();
            let old = self.in_use.as_ref().filter(|token| now < token.expires);
            let token = old.or(self.renewed.as_ref()).or(self.in_use.as_ref());
            let token = token.ok_or(StatusCode::BadSecureChannelClosed)?;
            let numbers = [self.id, token.id, sequence, response.request_id];
            let plain = chunk::build(kind, &numbers, piece);
            bytes.extend(match &token.keys {
                Some(keys) => keys.seal(&plain)?,
                None => plain,
            });
        }
        Ok(bytes)
    }

    fn check(&self, Opening { peer, channel, request, .. }: &Opening) -> Result<()> {
        let is_open = self.received.is_some();
        let is_renewal = request.request_type == SecurityTokenRequestType::Renew;
        require(is_open == is_renewal, StatusCode::BadRequestTypeInvalid)?;
        let [before, now] = [self.peer(), peer.as_ref()].map(|peer| peer.map(Peer::application));
        let is_same = *channel == self.id && before == now;
        require(!is_open || is_same, StatusCode::BadSecurityChecksFailed)?;
        let has_nonce = request.client_nonce.len() == NONCE_BYTES;
        require(peer.is_none() || has_nonce, StatusCode::BadNonceInvalid)?;
        let mode = match peer {
            Some(_) => MessageSecurityMode::SignAndEncrypt,
            None => MessageSecurityMode::None,
        };
        require(request.security_mode == mode, StatusCode::BadSecurityModeRejected)
    }

    fn count(&mut self, sequence: u32) -> Result<()> {
        let follows = |last: u32| {
            sequence == last.wrapping_add(1) || last >= u32::MAX - WRAP && sequence < WRAP
        };
        let last = self.received.replace(sequence);
        require(last.is_none_or(follows), StatusCode::BadSequenceNumberInvalid)
    }

    fn next_sequence(&mut self) -> u32 {
        self.sent = self.sent.wrapping_add(1);
        self.sent
    }
}

#[cfg(test)]
mod tests {
    use opcua::types::OpenSecureChannelRequest;

    use super::*;

    const ID: u32 = 7;

    fn opening(sequence: u32, request_type: SecurityTokenRequestType) -> Opening {
        let request = OpenSecureChannelRequest {
            request_type,
            security_mode: MessageSecurityMode::None,
            requested_lifetime: 10_000,
            ..Default::default()
        };
        Opening { peer: None, channel: ID, sequence, request_id: 1, request }
    }

    fn opened(now: Instant) -> Channel {
        let mut channel = Channel::new(ID, Hello::AMPLE, now);
        channel.handle_opening(now, opening(1, SecurityTokenRequestType::Issue)).unwrap();
        channel
    }

    fn request(channel: &mut Channel, token: u32, sequence: u32) -> Result<()> {
        channel.handle_chunk(&chunk::build(b"MSGF", &[ID, token, sequence, 1], b"x")).map(drop)
    }

    #[test]
    fn the_old_token_is_good_after_every_renewal_until_the_client_uses_the_new_one() {
        let mut now = Instant::now();
        let mut channel = opened(now);
        for old in 1..=20 {
            now += Duration::from_millis(7_500);
            assert!(now < channel.deadline());
            let renewal = opening(3 * old - 1, SecurityTokenRequestType::Renew);
            channel.handle_opening(now, renewal).unwrap();
            request(&mut channel, old, 3 * old).unwrap();
            request(&mut channel, old + 1, 3 * old + 1).unwrap();
        }
        assert_eq!(request(&mut channel, 20, 62), Err(StatusCode::BadSecureChannelTokenUnknown));
    }

    #[test]
    fn a_chunk_that_is_replayed_or_follows_a_missing_one_ends_the_channel() {
        for sequence in [2, 4] {
            let mut channel = opened(Instant::now());
            request(&mut channel, 1, 2).unwrap();
            let verdict = request(&mut channel, 1, sequence);
            assert_eq!(verdict, Err(StatusCode::BadSequenceNumberInvalid));
        }
    }
}
