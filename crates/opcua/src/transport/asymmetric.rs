//! The chunks that open and renew a channel, which take RSA: milliseconds for each block (6.7.4).

use opcua::core::RequestMessage;
use opcua::crypto::{KeySize, PublicKey, SecurityPolicy, Thumbprint, X509};
use opcua::types::{OpenSecureChannelRequest, StatusCode};

use super::chunk::{self, Fields};
use super::symmetric::{pad, unpad};
use super::{Result, ServerKey, messages, require};

/// Those that the standard has not withdrawn.
pub const POLICIES: [SecurityPolicy; 3] = [
    SecurityPolicy::Basic256Sha256,
    SecurityPolicy::Aes128Sha256RsaOaep,
    SecurityPolicy::Aes256Sha256RsaPss,
];

/// A request takes two blocks, or four with the signature of the longest key.
const MOST_BLOCKS: usize = 5;
/// With a longer key than this, in bytes, the padding's length takes two bytes.
const SHORT_KEY: usize = 256;

/// The server's certificate and key.
pub struct Identity {
    /// What clients trust.
    pub certificate: X509,
    /// Its secret half.
    pub key: ServerKey,
}

/// The application at the other end of an encrypted channel. It has shown that it has the key.
#[derive(Clone)]
pub struct Peer {
    /// How the channel is secured.
    pub policy: SecurityPolicy,
    /// Who it says it is. Nobody need have trusted this yet.
    pub certificate: X509,
    key: PublicKey,
}

/// What tells one [`Peer`] from another, in a few bytes.
#[derive(PartialEq)]
pub struct Application(SecurityPolicy, Thumbprint);

/// A request to open or renew a channel.
pub struct Opening {
    /// Nobody, if it is not encrypted.
    pub peer: Option<Peer>,
    /// The channel to renew.
    pub channel: u32,
    /// Its place among the client's chunks.
    pub sequence: u32,
    /// What pairs it with its response.
    pub request_id: u32,
    /// What it asks.
    pub request: OpenSecureChannelRequest,
}

impl Identity {
    /// Decrypts and verifies a chunk. All that is cheap to check is checked before any RSA.
    pub fn open(&self, chunk: &[u8]) -> Result<Opening> {
        require(chunk.starts_with(b"OPNF"), StatusCode::BadTcpMessageTypeInvalid)?;
        let mut fields = Fields::after_header(chunk)?;
        let (channel, policy) = (fields.number()?, fields.string()?);
        let (sender, _receiver) = (fields.string()?, fields.string()?);
        let is_plain = policy == SecurityPolicy::None.to_uri().as_bytes();
        let peer = (!is_plain).then(|| Peer::new(policy, sender)).transpose()?;
        let plain = match &peer {
            Some(peer) => self.decrypt(peer, &chunk[..chunk.len() - fields.0.len()], fields.0)?,
            None => fields.0.into(),
        };
        let mut fields = Fields(&plain);
        let (sequence, request_id) = (fields.number()?, fields.number()?);
        let RequestMessage::OpenSecureChannel(request) = messages::decode(fields.0)? else {
            return Err(StatusCode::BadServiceUnsupported);
        };
        Ok(Opening { peer, channel, sequence, request_id, request: *request })
    }

    /// The chunk that answers an opening. `plain` begins with its sequence number.
    pub fn seal(&self, peer: Option<&Peer>, channel: u32, plain: &[u8]) -> Result<Vec<u8>> {
        let head = |strings: [&[u8]; 3], rest: &[u8]| {
            chunk::build(
                b"OPNF",
                &[channel],
                &[&strings.map(chunk::string).concat(), rest].concat(),
            )
        };
        let Some(Peer { policy, certificate, key }) = peer else {
            return Ok(head([SecurityPolicy::None.to_uri().as_bytes(), &[], &[]], plain));
        };
        let (ours, theirs) = (self.certificate.as_byte_string(), certificate.thumbprint());
        let mut chunk = head([policy.to_uri().as_bytes(), ours.as_ref(), theirs.value()], &[]);
        let block = policy.asymmetric_padding_info(key).block_size;
        let mut secret = pad(plain, self.key.size(), block, key.size() > SHORT_KEY);
        let mut sealed = vec![0; (secret.len() + self.key.size()) / block * key.size()];
        let size = chunk.len() + sealed.len();
        chunk::set_size(&mut chunk, size);
        secret.extend(self.key.sign(*policy, &[&chunk[..], &secret].concat())?);
        policy.asymmetric_encrypt(key, &secret, &mut sealed)?;
        Ok([chunk, sealed].concat())
    }

    /// Every failure gets the same answer, so that none tells how far it got.
    fn decrypt(&self, peer: &Peer, head: &[u8], sealed: &[u8]) -> Result<Vec<u8>> {
        let (failed, block) = (StatusCode::BadSecurityChecksFailed, self.key.size());
        require(sealed.len().is_multiple_of(block) && sealed.len() <= MOST_BLOCKS * block, failed)?;
        let secret = self.key.decrypt(peer.policy, sealed)?;
        let signed = secret.len().checked_sub(peer.key.size()).ok_or(failed)?;
        let (padded, signature) = secret.split_at(signed);
        let text = [head, padded].concat();
        peer.policy.asymmetric_verify_signature(&peer.key, &text, signature).or(Err(failed))?;
        unpad(padded, block > SHORT_KEY).map(Vec::from)
    }
}

impl Peer {
    /// Reads the names of a policy and of an application from a chunk's header.
    pub fn new(policy: &[u8], certificates: &[u8]) -> Result<Self> {
        let policy = POLICIES.into_iter().find(|known| known.to_uri().as_bytes() == policy);
        let policy = policy.ok_or(StatusCode::BadSecurityPolicyRejected)?;
        let certificate =
            X509::from_der(leaf_of(certificates)).or(Err(StatusCode::BadCertificateInvalid))?;
        let key = certificate.public_key()?;
        require(policy.is_valid_keylength(key.bit_length()), StatusCode::BadCertificateInvalid)?;
        Ok(Self { policy, certificate, key })
    }

    /// Who it is, and how it speaks.
    pub fn application(&self) -> Application {
        Application(self.policy, self.certificate.thumbprint())
    }
}

/// The first of some certificates that are laid end to end. DER begins each with its length.
pub fn leaf_of(chain: &[u8]) -> &[u8] {
    let [0x30, 0x82, high, low, ..] = *chain else { return chain };
    chain.get(..4 + usize::from(u16::from_be_bytes([high, low]))).unwrap_or(chain)
}
