//! Shapes that serde would read loosely. Left alone, it drops what follows the end of a fixed array,
//! takes a list for a table, and lets the last of two equal keys win.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};
use std::marker::PhantomData;

use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

/// A list of exactly two. Use it for `[T; 2]` in any file, where `[0, 27,648]` must not be 0 to 27.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Pair<T>(pub [T; 2]);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Pair<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer)?.try_into().map(Self).map_err(|entries: Vec<T>| {
            D::Error::custom(format!(
                "a pair has two entries and this has {}, expected two numbers, with a point for \
                 decimals and no commas between thousands, as in [0.5, 27648]",
                entries.len()
            ))
        })
    }
}

/// Reads a map, and refuses one that has a key twice. For `#[serde(deserialize_with)]`.
pub fn distinct_keys<'de, D, V>(deserializer: D) -> Result<BTreeMap<String, V>, D::Error>
where
    D: Deserializer<'de>,
    V: Deserialize<'de>,
{
    struct Distinct<V>(PhantomData<V>);

    impl<'de, V: Deserialize<'de>> Visitor<'de> for Distinct<V> {
        type Value = BTreeMap<String, V>;

        fn expecting(&self, f: &mut Formatter<'_>) -> fmt::Result {
            f.write_str("a map of names to values")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
            let mut map = BTreeMap::new();
            while let Some(name) = entries.next_key::<String>()? {
                if map.contains_key(&name) {
                    return Err(A::Error::custom(format!("give {name:.80} only one value")));
                }
                map.insert(name, entries.next_value()?);
            }
            Ok(map)
        }
    }

    deserializer.deserialize_map(Distinct(PhantomData))
}

/// A struct that is read from a table alone, and never from a list of its values.
pub(crate) trait Table<'de>: Sized {
    /// The derived reading, which `#[serde(remote = "Self")]` leaves to be called.
    fn from_keys<D: Deserializer<'de>>(keys: D) -> Result<Self, D::Error>;
}

pub(crate) fn table<'de, T: Table<'de>, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    struct Keys<T>(PhantomData<T>);

    impl<'de, T: Table<'de>> Visitor<'de> for Keys<T> {
        type Value = T;

        fn expecting(&self, f: &mut Formatter<'_>) -> fmt::Result {
            f.write_str("a table, as in { key = value }")
        }

        fn visit_map<A: MapAccess<'de>>(self, keys: A) -> Result<T, A::Error> {
            T::from_keys(MapAccessDeserializer::new(keys))
        }
    }

    from.deserialize_map(Keys(PhantomData))
}
