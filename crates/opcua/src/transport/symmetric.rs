//! Signs and encrypts the chunks of an open channel (6.7.2.5).

use opcua::crypto::{AesDerivedKeys, SecurityPolicy};
use opcua::types::StatusCode;

use super::chunk::{self, HEADER};
use super::{Result, require};

/// What stays in the clear: a chunk's header, and the ids of its channel and token.
pub(super) const CLEAR: usize = HEADER + 8;
const AES_BLOCK: usize = 16;
const FAILED: StatusCode = StatusCode::BadSecurityChecksFailed;

/// The keys of one token.
pub(super) struct Keys {
    policy: SecurityPolicy,
    ours: AesDerivedKeys,
    theirs: AesDerivedKeys,
}

impl Keys {
    pub fn derive(policy: SecurityPolicy, our_nonce: &[u8], their_nonce: &[u8]) -> Self {
        Self {
            policy,
            ours: policy.make_secure_channel_keys(their_nonce, our_nonce),
            theirs: policy.make_secure_channel_keys(our_nonce, their_nonce),
        }
    }

    pub fn seal(&self, plain: &[u8]) -> Result<Vec<u8>> {
        let signature = self.policy.symmetric_signature_size();
        let mut text =
            [&plain[..CLEAR], &pad(&plain[CLEAR..], signature, AES_BLOCK, false)].concat();
        let (signed, size) = (text.len(), text.len() + signature);
        chunk::set_size(&mut text, size);
        text.resize(size, 0);
        let (head, tail) = text.split_at_mut(signed);
        self.policy.symmetric_sign(&self.ours, head, tail)?;
        // The library asks for a block to spare.
        let mut sealed = vec![0; size - CLEAR + AES_BLOCK];
        self.policy.symmetric_encrypt(&self.ours, &text[CLEAR..], &mut sealed)?;
        text[CLEAR..].copy_from_slice(&sealed[..size - CLEAR]);
        Ok(text)
    }

    /// What follows the part in the clear. The padding is looked at only once the signature holds.
    pub fn open(&self, chunk: &[u8]) -> Result<Vec<u8>> {
        let (clear, sealed) = chunk.split_at_checked(CLEAR).ok_or(FAILED)?;
        let signature = self.policy.symmetric_signature_size();
        require(sealed.len().is_multiple_of(AES_BLOCK) && sealed.len() > signature, FAILED)?;
        let mut text = clear.to_vec();
        text.resize(chunk.len() + AES_BLOCK, 0);
        self.policy.symmetric_decrypt(&self.theirs, sealed, &mut text[CLEAR..]).or(Err(FAILED))?;
        let (signed, signature) = text[..chunk.len()].split_at(chunk.len() - signature);
        let verdict = self.policy.symmetric_verify_signature(&self.theirs, signed, signature);
        verdict.or(Err(FAILED))?;
        unpad(&signed[CLEAR..], false).map(Vec::from)
    }
}

/// Pads `plain` so that with its signature it fills whole blocks.
pub(super) fn pad(plain: &[u8], signature: usize, block: usize, has_high_byte: bool) -> Vec<u8> {
    let least = plain.len() + 1 + usize::from(has_high_byte) + signature;
    let padding = least.next_multiple_of(block) - least;
    let [low, high, ..] = padding.to_le_bytes();
    let mut padded = plain.to_vec();
    padded.resize(plain.len() + 1 + padding, low);
    padded.extend(has_high_byte.then_some(high));
    padded
}

pub(super) fn unpad(mut padded: &[u8], has_high_byte: bool) -> Result<&[u8]> {
    let high = if has_high_byte { *padded.split_off_last().ok_or(FAILED)? } else { 0 };
    let padding = u16::from_le_bytes([*padded.last().ok_or(FAILED)?, high]);
    Ok(&padded[..padded.len().checked_sub(1 + usize::from(padding)).ok_or(FAILED)?])
}
