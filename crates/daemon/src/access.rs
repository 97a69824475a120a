//! Who may use the HTTP API. A line's files hold only digests of the bearer tokens.

use std::collections::BTreeMap;

use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

/// The bearer tokens that a line accepts, by the name of their owner.
#[derive(Debug, Serialize, Deserialize)]
pub struct ApiTokens(BTreeMap<String, Entry>);

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    #[serde(with = "hex")]
    sha256: [u8; 32],
}

impl ApiTokens {
    pub fn single(owner: &str, token: &str) -> Self {
        Self([(owner.to_owned(), Entry { sha256: sha256(token) })].into())
    }

    pub fn from_text(text: &str) -> Result<Self, toml::de::Error> {
        toml::from_str(text)
    }

    pub fn to_text(&self) -> String {
        let tokens = toml::to_string(self).expect("names and hex are valid TOML");
        format!("# Who may use this line's HTTP API: the SHA-256 of each bearer token.\n{tokens}")
    }

    /// Digests are compared, so the time that it takes tells nothing about a token.
    pub fn accepts(&self, token: &str) -> bool {
        let offered = sha256(token);
        self.0.values().any(|entry| entry.sha256 == offered)
    }
}

fn sha256(token: &str) -> [u8; 32] {
    digest(&SHA256, token.as_bytes()).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}
