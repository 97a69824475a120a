//! A write, as it is sent each time.

use std::collections::BTreeMap;

use ring::rand::{SystemRandom, generate};
use serde::Serialize;

use crate::{CatalogPoint, meaning_of};

/// A batch under a key. It may be sent any number of times, to any copies of a majority, and is made once at most.
#[derive(Clone, Debug, Serialize)]
pub struct Write<'a> {
    points: BTreeMap<&'a str, f64>,
    #[serde(rename = "if", skip_serializing_if = "BTreeMap::is_empty")]
    conditions: BTreeMap<&'a str, Option<&'a str>>,
    #[serde(rename = "as", skip_serializing_if = "BTreeMap::is_empty")]
    meanings: BTreeMap<&'a str, &'a str>,
    #[serde(skip)]
    pub(super) key: Option<String>,
}

/// A key that no other change has.
pub fn new_key() -> String {
    let random = generate::<[u8; 16]>(&SystemRandom::new()).expect("Linux has random numbers");
    hex::encode(random.expose())
}

impl<'a> Write<'a> {
    /// A write of these values, under a new key.
    pub fn new(values: &'a [(impl AsRef<str>, f64)]) -> Self {
        Self::without_key(values).with_key(&new_key())
    }

    pub(super) fn without_key(values: &'a [(impl AsRef<str>, f64)]) -> Self {
        let points = values.iter().map(|(name, value)| (name.as_ref(), *value)).collect();
        Self { points, conditions: BTreeMap::new(), meanings: BTreeMap::new(), key: None }
    }

    /// The same, under the caller's own key.
    #[must_use]
    pub fn with_key(self, key: &str) -> Self {
        Self { key: Some(key.into()), ..self }
    }

    /// The same, made only if each value still means what it does for the point that `described` gives for its name.
    #[must_use]
    pub fn meant_as(self, described: impl Fn(&str) -> Option<&'a CatalogPoint>) -> Self {
        let meaning = |(&name, &value)| {
            described(name).map(|it| (name, meaning_of(value, &it.unit, &it.states)))
        };
        Self { meanings: self.points.iter().filter_map(meaning).collect(), ..self }
    }

    /// The same, made only if each of these points is at that version. One without a value has none.
    #[must_use]
    pub fn only_if(self, versions: impl IntoIterator<Item = (&'a str, Option<&'a str>)>) -> Self {
        Self { conditions: versions.into_iter().collect(), ..self }
    }
}
