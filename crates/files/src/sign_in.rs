//! The one-time codes with which a browser signs in to the console.
//!
//! A code is a token, sealed with a key that only one copy has. So it can be made while that copy is
//! down, outlasts its restarts, and needs no agreement among copies on whether it has been used.

use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result};
use baton_os::random;
use baton_wire::NodeKey;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, Salt};

use crate::disk::read_text;
use crate::layout::NodeDir;

/// Stands between the token, the time at which its code was made, and the list that it names, if any.
const SEPARATOR: char = '\0';

/// What a code holds.
#[derive(Debug, PartialEq, Eq)]
pub struct Opened {
    /// It names the code, however that is spelled.
    pub nonce: String,
    /// The bearer token.
    pub token: String,
    /// When it was made, in [`unix_seconds`].
    pub made: u64,
    /// The copy's list of used codes, if whoever made it had asked the copy for that list's name.
    pub list: Option<String>,
}

/// A code for `token` that the copy in `dir` takes once, until `expires` or until its key is replaced.
pub fn sign_in_code(
    dir: &NodeDir,
    token: &str,
    expires: Option<SystemTime>,
    list: Option<&str>,
) -> Result<String> {
    let newest = read_keys(&dir.key())?.pop().context("the copy has no key")?;
    let made = unix_seconds(SystemTime::now());
    Ok(seal(&newest, token, made, list, expires.map_or(u64::MAX, unix_seconds)))
}

/// A code for no token. It is unlike any other, and a key is known again by opening it.
pub fn blank_code(key: &LessSafeKey) -> String {
    seal(key, "", 0, None, u64::MAX)
}

/// The keys that seal codes, from a copy's key file. The newest is last.
pub fn read_keys(path: &Path) -> Result<Vec<LessSafeKey>> {
    Ok(read_text(path, NodeKey::from_text)?.iter().map(derive).collect())
}

fn derive(key: &NodeKey) -> LessSafeKey {
    let secret = Salt::new(HKDF_SHA256, b"baton sign-in 1").extract(key.to_text().as_bytes());
    LessSafeKey::new(UnboundKey::from(secret.expand(&[], &CHACHA20_POLY1305).expect("it is short")))
}

fn seal(key: &LessSafeKey, token: &str, made: u64, list: Option<&str>, expires: u64) -> String {
    let list = list.map(|list| format!("{SEPARATOR}{list}")).unwrap_or_default();
    let text = format!("{token}{SEPARATOR}{made}{list}");
    let (nonce, mut text) = (random::bytes(), [&expires.to_be_bytes(), text.as_bytes()].concat());
    key.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut text)
        .expect("a token is short");
    hex::encode(nonce) + &hex::encode(text)
}

/// Opens a code that was sealed with `key`, and has not expired.
pub fn open(key: &LessSafeKey, code: &str, now: u64) -> Option<Opened> {
    let mut code = hex::decode(code).ok()?;
    let (&mut nonce, sealed) = code.split_first_chunk_mut::<NONCE_LEN>()?;
    let text = key.open_in_place(Nonce::assume_unique_for_key(nonce), Aad::empty(), sealed).ok()?;
    let (&expires, text) = text.split_first_chunk()?;
    let text = str::from_utf8(text).ok()?;
    let mut parts = text.split(SEPARATOR);
    // Earlier releases sealed only the token.
    let (token, made) = (parts.next()?.into(), parts.next().unwrap_or("0").parse().ok()?);
    let opened =
        Opened { nonce: hex::encode(nonce), token, made, list: parts.next().map(String::from) };
    (now < u64::from_be_bytes(expires)).then_some(opened)
}

/// A time as a code holds it.
pub fn unix_seconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_code_opens_only_at_its_own_copy_in_time_and_has_one_name() {
        let [ours, theirs] = [1, 2].map(|seed| derive(&NodeKey::from_seed([seed; 32])));
        let code = seal(&ours, "sesame", 50, None, 100);
        let opened = open(&ours, &code, 99).unwrap();
        assert_eq!((&*opened.token, opened.made), ("sesame", 50));
        assert_eq!(open(&ours, &code.to_uppercase(), 99), Some(opened));
        assert_eq!([open(&ours, &code, 100), open(&theirs, &code, 99)], [None, None]);
    }
}
