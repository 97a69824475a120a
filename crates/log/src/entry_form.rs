//! A request in a message or on a disk. One without a note has the bytes that it had before there were notes, since
//! checksums chain the entries that are stored.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Request;

/// The first two are how an `Option` of a key is encoded.
#[derive(Serialize, Deserialize)]
enum Heading<K, N> {
    Bare,
    Keyed(K),
    Noted(Option<K>, N),
}

impl Serialize for Request {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { key, note, since, revision, operation } = self;
        let heading = match (key.as_ref(), note) {
            (key, Some(note)) => Heading::Noted(key, note),
            (key, None) => key.map_or(Heading::Bare, Heading::Keyed),
        };
        (heading, since, revision, operation).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Request {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (heading, since, revision, operation) = Deserialize::deserialize(from)?;
        let (key, note) = match heading {
            Heading::Bare => (None, None),
            Heading::Keyed(key) => (Some(key), None),
            Heading::Noted(key, note) => (key, Some(note)),
        };
        Ok(Self { key, note, since, revision, operation })
    }
}
