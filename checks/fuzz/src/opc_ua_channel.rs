//! All that a stranger can send to the OPC UA adapter, up to the point where a request is decoded.

use std::sync::LazyLock;
use std::time::Instant;

use baton_opcua::transport::chunk::{self, Hello};
use baton_opcua::transport::{
    Channel, Identity, Opening, POLICIES, Peer, Result, ServerKey, messages,
};
use bytes::BytesMut;
use opcua::core::{RequestMessage, ResponseMessage};
use opcua::crypto::{X509, X509Data};
use opcua::types::{MessageSecurityMode, OpenSecureChannelRequest};

const CHANNEL: u32 = 1;
const NONCE: [u8; 32] = [7; 32];
/// What a chunk has in the clear, and the sizes of its blocks and its signature.
const CLEAR: usize = 16;
const BLOCK: usize = 16;
const SIGNATURE: usize = 32;

/// The server's key is short, so that RSA does not take all the time.
static SERVER: LazyLock<Identity> = LazyLock::new(|| identity(1024));
static PEERS: LazyLock<[Peer; 3]> = LazyLock::new(|| {
    let certificate = identity(2048).certificate.to_der().unwrap();
    POLICIES.map(|policy| Peer::new(policy.to_uri().as_bytes(), &certificate).unwrap())
});

/// The first byte chooses between a connection's bytes as they are, and a chunk that is signed and
/// encrypted first, as no fuzzer could by itself.
pub fn run(bytes: &[u8]) {
    let Some((&choice, bytes)) = bytes.split_first() else { return };
    let _ = match PEERS.get(usize::from(choice)) {
        Some(peer) => sealed(peer, bytes),
        None => raw(bytes),
    };
}

fn raw(bytes: &[u8]) -> Result<()> {
    let (mut unread, now) = (BytesMut::from(bytes), Instant::now());
    let Some(hello) = chunk::take(&mut unread)? else { return Ok(()) };
    let mut channel = Channel::new(CHANNEL, Hello::read(&hello)?, now);
    while let Some(chunk) = chunk::take(&mut unread)? {
        if chunk.starts_with(b"OPN") {
            let answer = channel.handle_opening(now, SERVER.open(&chunk)?)?;
            SERVER.seal(channel.peer(), CHANNEL, &answer).unwrap();
        } else {
            take_chunk(&mut channel, &chunk)?;
        }
    }
    Ok(())
}

/// The case is all that the signature covers after the part in the clear, padding included.
fn sealed(peer: &Peer, bytes: &[u8]) -> Result<()> {
    let mut channel = Channel::new(CHANNEL, Hello::AMPLE, Instant::now());
    let request = OpenSecureChannelRequest {
        security_mode: MessageSecurityMode::SignAndEncrypt,
        client_nonce: NONCE.to_vec().into(),
        ..Default::default()
    };
    let opening =
        Opening { peer: Some(peer.clone()), channel: 0, sequence: 0, request_id: 0, request };
    let answer = channel.handle_opening(Instant::now(), opening).unwrap();
    let Ok(ResponseMessage::OpenSecureChannel(opened)) = messages::decode(&answer[8..]) else {
        panic!("the channel did not open");
    };
    let keys = peer.policy.make_secure_channel_keys(opened.server_nonce.as_ref(), &NONCE);

    let mut secret = bytes.to_vec();
    secret.resize(bytes.len().next_multiple_of(BLOCK) + SIGNATURE, 0);
    let mut text = chunk::build(b"MSGF", &[CHANNEL, 1], &secret);
    let (signed, signature) = text.split_at_mut(CLEAR + secret.len() - SIGNATURE);
    peer.policy.symmetric_sign(&keys, signed, signature).unwrap();
    let mut encrypted = vec![0; secret.len() + BLOCK];
    peer.policy.symmetric_encrypt(&keys, &text[CLEAR..], &mut encrypted).unwrap();
    take_chunk(&mut channel, &[&text[..CLEAR], &encrypted[..secret.len()]].concat())
}

fn take_chunk(channel: &mut Channel, chunk: &[u8]) -> Result<()> {
    if let Some(message) = channel.handle_chunk(chunk)? {
        messages::header_of(&message.body)?;
        // Some requests are encoded again, for the library.
        let again = messages::encode(&messages::decode::<RequestMessage>(&message.body)?)?;
        assert!(again.len() <= 8 * message.body.len(), "a few bytes have become many");
        channel.send(Instant::now(), &message).unwrap();
    }
    Ok(())
}

fn identity(key_size: u32) -> Identity {
    let (certificate, key) =
        X509::cert_and_pkey(&X509Data { key_size, ..X509Data::sample_cert() }).unwrap();
    Identity { certificate, key: ServerKey::new(&key).unwrap() }
}
