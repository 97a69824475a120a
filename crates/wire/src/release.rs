//! Which build a node is, and how a message is encoded in each of the formats that it speaks.

use std::fmt;

use baton_model::Formats;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A build of Baton, as it describes itself when it greets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    /// Its major, minor and patch numbers.
    pub version: [u16; 3],
    /// The oldest formats that it speaks.
    pub oldest: Formats,
    /// The newest.
    pub newest: Formats,
}

impl Release {
    /// This build.
    pub const THIS: Self = Self {
        version: [
            number(env!("CARGO_PKG_VERSION_MAJOR")),
            number(env!("CARGO_PKG_VERSION_MINOR")),
            number(env!("CARGO_PKG_VERSION_PATCH")),
        ],
        oldest: Formats::OLDEST,
        newest: Formats::NEWEST,
    };

    /// Whether it reads and writes these formats.
    pub fn speaks(self, formats: Formats) -> bool {
        (self.oldest..=self.newest).contains(&formats)
    }
}

const fn number(text: &str) -> u16 {
    match u16::from_str_radix(text, 10) {
        Ok(number) => number,
        Err(_) => panic!("a part of the version is over 65,535"),
    }
}

/// Its version alone.
impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.version;
        write!(f, "{major}.{minor}.{patch}")
    }
}

/// A message that can be sent. One whose encoding differs between formats implements this by hand.
pub trait Encode {
    /// Adds its encoding in `formats` to `bytes`.
    fn encode(&self, formats: Formats, bytes: Vec<u8>) -> Vec<u8>;
}

/// A message that can be received, in any of the formats that this release speaks.
pub trait Decode: Sized {
    /// The message of which `bytes` are the whole encoding in `formats`.
    fn decode(formats: Formats, bytes: &[u8]) -> Option<Self>;
}

impl<M: Serialize> Encode for M {
    fn encode(&self, _: Formats, bytes: Vec<u8>) -> Vec<u8> {
        postcard::to_extend(self, bytes).expect("messages are plain data")
    }
}

impl<M: DeserializeOwned> Decode for M {
    fn decode(_: Formats, bytes: &[u8]) -> Option<Self> {
        let (message, rest) = postcard::take_from_bytes(bytes).ok()?;
        rest.is_empty().then_some(message)
    }
}
