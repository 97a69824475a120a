//! The file of a line's bearer tokens. It holds only their digests and public keys, and so no secret.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::time::SystemTime;

pub use baton_api::Role;
use baton_api::binding;
use baton_model::{Identity, Signed};
use baton_wire::ArbiterKey;
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

/// Requests a second, at each copy, for a token that is not an engineer's and names no rate.
const USUAL_RATE: NonZeroU32 = NonZeroU32::new(1000).unwrap();

/// The bearer tokens that a line accepts, by the name of their owner.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ApiTokens(pub BTreeMap<String, Grant>);

/// What one token is good for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// What it may do.
    pub role: Role,
    rate: Option<NonZeroU32>,
    /// When it stops working, by each copy's wall clock.
    #[serde(default, with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    pub expires: Option<SystemTime>,
    /// The digest of the token.
    #[serde(with = "hex")]
    pub sha256: Digest,
    /// What checks its [bindings](binding), unless an earlier release made it.
    pub public_key: Option<String>,
}

/// A line's tokens as its file has them: with a number that rises at each change, and the plant's signature.
#[derive(Clone, Debug, Default)]
pub struct TokenList {
    /// That of a line's first list is zero.
    pub number: u64,
    /// The numbers of the latest lists that it was made from.
    pub follows: BTreeSet<u64>,
    /// Whom it admits.
    pub tokens: ApiTokens,
    /// The names of those that were made for this line alone.
    pub local: BTreeSet<String>,
    /// Whether it is of a release that did not note those.
    pub lacks_local: bool,
    /// The lines that have been added beside this one. A host's share, or another directory, may know nothing of them.
    pub neighbours: BTreeSet<String>,
    /// As it travels. Nobody has checked the signature yet.
    pub signed: Option<Signed>,
    /// The line that it is for.
    pub line: Option<Identity>,
}

/// Nothing else that a plant or its arbiter signs begins with this.
const HEADING: &str = "# Token list ";
const SIGNATURE: &str = "# Signed ";
const FOLLOWS: &str = "# Follows ";
const LOCAL: &str = "# For this line alone: ";
const NEIGHBOURS: &str = "# Beside ";
const MOST_FOLLOWED: usize = 100;

/// A SHA-256.
pub type Digest = [u8; 32];

impl Grant {
    /// Gives `token` a role, and a rate other than the role's own.
    pub fn new(token: &str, role: Role, rate: Option<NonZeroU32>) -> Self {
        Self {
            role,
            rate,
            expires: None,
            sha256: sha256(token),
            public_key: binding::public_key(token),
        }
    }

    /// The same rights, for another token.
    #[must_use]
    pub fn passed_to(&self, token: &str) -> Self {
        Self { expires: self.expires, ..Self::new(token, self.role, self.rate) }
    }

    /// How many requests a second it may make at each copy, if that is limited.
    pub fn rate(&self) -> Option<NonZeroU32> {
        self.rate.or((self.role != Role::Engineer).then_some(USUAL_RATE))
    }

    /// Whether it is that of `token`.
    pub fn is_for(&self, token: &str) -> bool {
        self.sha256 == sha256(token)
    }
}

impl ApiTokens {
    /// Reads the text of the file.
    pub fn from_text(text: &str) -> Result<Self, toml::de::Error> {
        toml::from_str(text)
    }

    /// What a copy that has taken these up says of them.
    pub fn fingerprint(&self) -> String {
        hex::encode(sha256(&self.to_text()))
    }

    /// The text of the file.
    pub fn to_text(&self) -> String {
        let tokens = toml::to_string(self).expect("names and hex are valid TOML");
        format!(
            "# Who may use this line: the SHA-256 of each bearer token. See `baton token`.\n{tokens}"
        )
    }
}

impl TokenList {
    /// Whether it may take the place of another. One that was made without knowing of that could undo a revocation.
    pub fn replaces(&self, other: &Self) -> bool {
        let knows_of_it = self.follows.contains(&other.number)
            || self.follows.first().is_none_or(|&first| other.number < first);
        self.number == other.number || self.number > other.number && knows_of_it
    }

    /// Makes it the next list, which follows these `others` too. Its number is the time, if that is late enough.
    pub fn advance(&mut self, others: &[Self], unix_ms: u64) {
        self.follows.insert(self.number);
        self.follows.extend(others.iter().flat_map(|it| it.follows.iter().chain([&it.number])));
        self.follows = self.follows.iter().rev().take(MOST_FOLLOWED).copied().collect();
        self.number = self.follows.iter().map(|it| it.saturating_add(1)).fold(unix_ms, u64::max);
    }

    /// The text of the file. Without the plant's key, it counts only where it is put.
    pub fn text(&self, line: Identity, key: Option<&ArbiterKey>) -> String {
        let follows = Vec::from_iter(self.follows.iter().map(u64::to_string)).join(" ");
        let neighbours = Vec::from_iter(self.neighbours.iter().cloned()).join(" ");
        let local = self.tokens.0.keys().filter(|it| self.local.contains(*it));
        let text = format!(
            "{HEADING}{} of {}\n{FOLLOWS}{follows}\n{NEIGHBOURS}{neighbours}\n{LOCAL}{}\n{}",
            self.number,
            String::from(line),
            Vec::from_iter(local.cloned()).join(" "),
            self.tokens.to_text()
        );
        let signature =
            key.map(|it| format!("{SIGNATURE}{}\n", hex::encode(it.sign(text.as_bytes()))));
        signature.unwrap_or_default() + &text
    }

    /// Reads the text of the file.
    pub fn from_text(text: &str) -> Result<Self, toml::de::Error> {
        let parts = text.strip_prefix(SIGNATURE).and_then(|it| it.split_once('\n'));
        let signed =
            parts.and_then(|(by, text)| Some([&*hex::decode(by).ok()?, text.as_bytes()].concat()));
        let heading = text.lines().find_map(|it| it.strip_prefix(HEADING)?.split_once(" of "));
        let words_after = |start| {
            text.lines()
                .filter_map(move |it| it.strip_prefix(start))
                .flat_map(str::split_whitespace)
        };
        Ok(Self {
            follows: words_after(FOLLOWS).flat_map(str::parse).collect(),
            neighbours: words_after(NEIGHBOURS).map(String::from).collect(),
            local: words_after(LOCAL).map(String::from).collect(),
            lacks_local: !text.contains(LOCAL.trim_end()),
            number: heading.and_then(|it| it.0.parse().ok()).unwrap_or(0),
            tokens: ApiTokens::from_text(text)?,
            signed: signed.map(Signed),
            line: heading.and_then(|it| it.1.to_owned().try_into().ok()),
        })
    }

    /// Reads one that has travelled, whoever has signed it.
    pub fn from_signed(signed: Signed) -> Option<Self> {
        let text = str::from_utf8(signed.0.split_first_chunk::<64>()?.1).ok()?;
        let list = Self::from_text(text).ok()?;
        Some(Self { signed: Some(signed), ..list })
    }
}

/// Only digests are compared, so the time that a look-up takes tells nothing about a token.
pub fn sha256(token: &str) -> Digest {
    digest(&SHA256, token.as_bytes()).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}
